import java.nio.file.Files;
import java.nio.file.Paths;
import mobile.*;

/** Passes strings with an unpaired surrogate, and prints the result of each call. */
public class CutText {
    interface Call {
        void run() throws Exception;
    }

    static void printResult(String name, Call call) {
        try {
            call.run();
            System.out.println(name + " accepted");
        } catch (Exception error) {
            System.out.println(name + " " + Mobile.getErrorCode(error));
        }
    }

    public static void main(String[] arguments) throws Exception {
        DB db = Mobile.open(arguments[0], "orders", 100);
        String valid = "a\u00f8\u20ac\ud83d\udd27\ufffd";
        String path = Files.createFile(Paths.get(arguments[0], "photo")).toString();
        for (String cut : new String[] {valid + "\ud83d", "\udd27" + valid}) {
            printResult("body", () -> db.put("order", "", "{\"note\":\"" + cut + "\"}"));
            printResult("id", () -> db.put(cut, "", "{}"));
            printResult("attachment", () -> db.save("order", "", "{}", new AttachmentChanges().addFile(cut, "image/jpeg", path)));
            printResult("type", () -> db.save("order", "", "{}", new AttachmentChanges().addFile("photo", cut, path)));
            printResult("selector", () -> db.find(new Query("{\"note\":\"" + cut + "\"}"), null));
            printResult("index", () -> db.createIndex(cut, new StringList().add("due"), ""));
            printResult("field", () -> db.createIndex("by-due", new StringList().add(cut), ""));
        }
        String body = "{\"note\":\"" + valid + "\"}";
        db.put(valid, "", body);
        System.out.println("unchanged " + db.get(valid).getBody().equals(body));
        db.close();
        System.exit(0);
    }
}
