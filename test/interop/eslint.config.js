// Paths are relative to the repository root, where "npm run lint" starts ESLint.
import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  { rules: { eqeqeq: "error", "no-var": "error", "prefer-const": "error", "no-implied-eval": "error", "no-eval": "error" } },
  { files: ["internal/console/**/*.js"], languageOptions: { globals: globals.browser } },
  { files: ["test/interop/**/*.js"], languageOptions: { globals: globals.node } },
];
