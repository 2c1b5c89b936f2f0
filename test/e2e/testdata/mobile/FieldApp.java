import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import mobile.*;

/** Uses the generated binding as a tablet app would. Arguments: a directory, then three enrollment strings. */
public final class FieldApp {
    private interface Operation {
        void run() throws Exception;
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        DB first = openDatabase(directory.resolve("first"));
        DB second = openDatabase(directory.resolve("second"));
        expectError(Mobile.CodeInUse, () -> openDatabase(directory.resolve("first")));
        workOffline(first, directory);
        setManualLink(first, arguments[1]);
        setManualLink(second, arguments[2]);
        upload(first);
        resolveConflict(first, second);

        // The link, with its authority, survives a restart.
        first.close();
        expectError(Mobile.CodeClosed, () -> first.get("job-1"));
        DB reopened = openDatabase(directory.resolve("first"));
        reopened.sync(null, null);
        expectEqual("conflicts after the resolution", reopened.listConflicts("").size(), 0L);
        expectEqual("resolved body", reopened.get("job-1").getBody(), formatJob("done", 1));

        setManualLink(second, arguments[3]);
        expectError(Mobile.CodeRevoked, () -> second.sync(null, null));
        second.close();
        printTimes(reopened);
        reopened.close();
        System.out.println("passed");
        System.exit(0);
    }

    private static DB openDatabase(Path directory) throws Exception {
        return Mobile.open(directory.toString(), "orders", 100);
    }

    private static String formatJob(String status, int due) {
        return "{\"channels\":[\"crew-1\"],\"site\":\"Troms\u00f8 \ud83d\udd27\",\"status\":\"" + status + "\",\"due\":" + due + "}";
    }

    private static Query buildOpenJobsQuery() {
        Query query = new Query("{\"status\":\"open\"}");
        query.setSort(new StringList().add("due"));
        query.setLimit(50);
        return query;
    }

    private static void workOffline(DB db, Path directory) throws Exception {
        db.createIndex("by-due", new StringList().add("status").add("due"), "");
        BlockingQueue<String> results = new LinkedBlockingQueue<>();
        Cancellation watch = db.watchQuery(buildOpenJobsQuery(), new PageListener() {
            public void onPage(Page page) {
                results.add(page.getIndex() + " " + page.getDocuments().size());
            }

            public void onEnd(Exception error) {
                results.add(Mobile.getErrorCode(error));
            }
        });
        expectEqual("first result", takeNext(results), "by-due 0");
        Path photo = Files.writeString(directory.resolve("pump.jpg"), "pixels");
        String revision = db.save("job-1", "", formatJob("open", 2), new AttachmentChanges().addFile("pump.jpg", "image/jpeg", photo.toString()));
        expectEqual("generation of a body with its photo", revision.charAt(0), '1');
        expectEqual("result after a write", takeNext(results), "by-due 1");
        watch.cancel();
        expectEqual("end of the watch", takeNext(results), Mobile.CodeCancelled);

        db.put("job-2", "", formatJob("open", 1));
        expectEqual("earliest job", db.find(buildOpenJobsQuery(), null).getDocuments().get(0).getID(), "job-2");
        expectEqual("upload state", db.getUploadStatus("job-1").getState(), Mobile.UploadPending);
        expectError(Mobile.CodeConflict, () -> db.put("job-1", "", "{}"));
        expectError(Mobile.CodeNotFound, () -> db.get("absent"));
        expectError(Mobile.CodeInvalid, () -> db.find(new Query("{"), null));
        expectError(Mobile.CodeInvalid, () -> db.getLeaves("job-1").get(1));
        expectError(Mobile.CodeFile, () -> db.save("job-3", "", "{}", new AttachmentChanges().addFile("a", "", photo + ".absent")));
        expectError(Mobile.CodeNoLink, () -> db.sync(null, null));
    }

    private static void setManualLink(DB db, String enrollment) throws Exception {
        Link link = db.parseEnrollment(enrollment);
        link.setManual(true);
        db.setLink(link);
    }

    private static void upload(DB db) throws Exception {
        Cancellation cancellation = new Cancellation();
        cancellation.cancel();
        expectError(Mobile.CodeCancelled, () -> db.sync(null, cancellation));
        AtomicLong percent = new AtomicLong();
        expectEqual("uploaded documents", db.sync(progress -> percent.set(progress.getPercent()), new Cancellation()).getUploaded(), 2L);
        expectEqual("last reported percent", percent.get(), 100L);
        expectEqual("upload state", db.getUploadStatus("job-1").getState(), Mobile.Uploaded);
        expectEqual("caught up", db.getStatus().getCaughtUp(), true);
    }

    private static void resolveConflict(DB first, DB second) throws Exception {
        BlockingQueue<String> changes = new LinkedBlockingQueue<>();
        Cancellation watch = second.watch(0, new ChangeListener() {
            public void onChange(Change change) {
                changes.add(change.getID());
            }

            public void onEnd(Exception error) {}
        });
        second.sync(null, null);
        List<String> changedIDs = new ArrayList<>(List.of(takeNext(changes), takeNext(changes)));
        changedIDs.sort(null);
        expectEqual("changes", changedIDs, List.of("job-1", "job-2"));
        watch.cancel();

        String parent = first.get("job-1").getRevision();
        first.put("job-1", parent, formatJob("done", 2));
        second.put("job-1", parent, formatJob("open", 1));
        first.sync(null, null);
        second.sync(null, null);
        expectEqual("conflict", second.listConflicts("").get(0), "job-1");
        DocumentList leaves = second.getLeaves("job-1");
        expectEqual("leaves", leaves.size(), 2L);
        second.resolve(leaves, formatJob("done", 1));
        AttachmentReader photo = second.openAttachment(second.get("job-1"), "pump.jpg");
        expectEqual("photo", new String(photo.read(100), StandardCharsets.UTF_8), "pixels");
        photo.close();
        second.sync(null, null);
    }

    private static void printTimes(DB db) throws Exception {
        for (int number = 0; number < 100; number++) {
            db.put("timed-" + number, "", formatJob("open", number));
        }
        printMedian("get", () -> db.get("job-1").getBody());
        printMedian("getUploadStatus", () -> db.getUploadStatus("job-1").getState());
        printMedian("find and read 50 documents", () -> {
            DocumentList documents = db.find(buildOpenJobsQuery(), null).getDocuments();
            for (long index = 0; index < documents.size(); index++) {
                documents.get(index).getBody();
            }
        });
    }

    private static void printMedian(String name, Operation operation) throws Exception {
        long[] nanoseconds = new long[501];
        for (int index = 0; index < nanoseconds.length; index++) {
            long start = System.nanoTime();
            operation.run();
            nanoseconds[index] = System.nanoTime() - start;
        }
        Arrays.sort(nanoseconds);
        System.out.println(name + ": " + nanoseconds[nanoseconds.length / 2] / 1000 + " us");
    }

    private static String takeNext(BlockingQueue<String> queue) throws InterruptedException {
        return queue.poll(2, TimeUnit.MINUTES);
    }

    private static void expectEqual(String subject, Object actual, Object expected) {
        if (!expected.equals(actual)) {
            throw new AssertionError(subject + " = " + actual + ", expected " + expected);
        }
    }

    private static void expectError(String expectedCode, Operation operation) {
        try {
            operation.run();
        } catch (Exception error) {
            expectEqual("code of \"" + error.getMessage() + "\"", Mobile.getErrorCode(error), expectedCode);
            return;
        }
        throw new AssertionError("no error, expected " + expectedCode);
    }
}
