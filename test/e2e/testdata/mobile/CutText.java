import mobile.*;

/** Writes a string that ends inside a surrogate pair. */
public class CutText {
    public static void main(String[] arguments) throws Exception {
        DB db = Mobile.open(arguments[0], "orders", 100);
        try {
            db.put("order-1", "", "{\"note\":\"" + "ok \ud83d\udd27".substring(0, 4) + "\"}");
            System.out.println("stored");
        } catch (Exception error) {
            System.out.println(Mobile.getErrorCode(error));
        }
        db.close();
        System.exit(0);
    }
}
