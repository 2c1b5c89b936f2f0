# Bug 824: the console's cookie served an app in the same browser

**Found by** a tester model: `logout_beside_console_keeps_session.py`.

**Symptom.** The app's requests ran as the admin, and its logout ended the console's session instead of its own.

**Cause.** The console's links and images cannot set its header, so its cookie took precedence in every request.

**Fix.** Without the header, that cookie serves only a `GET` that the browser marks as a navigation or an image, and never `/_session`. If a browser sends no `Sec-Fetch-Mode`, the app's cookie comes first.

**Test.** `TestConsoleCookieDoesNotServeAnApp`.
