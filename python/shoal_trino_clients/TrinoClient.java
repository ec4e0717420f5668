import com.fasterxml.jackson.databind.ObjectMapper;
import io.airlift.units.Duration;
import io.trino.client.ClientSession;
import io.trino.client.StatementClient;
import io.trino.client.StatementClientFactory;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import okhttp3.OkHttpClient;

/**
 * Runs the statements of stdin, one per line, and prints the fields of an Outcome as JSON for each.
 *
 * <p>The arguments are the URL, the user, the number of threads, the seconds for which each thread
 * repeats the statements, and the seconds of its pause after each.
 */
public class TrinoClient {
    private static final int MAX_PRINTED_ROW_COUNT = 1000;
    private static final ObjectMapper MAPPER = new ObjectMapper();
    // The timeouts are those of the JDBC driver.
    private static final OkHttpClient HTTP_CLIENT = new OkHttpClient.Builder()
            .connectTimeout(30, TimeUnit.SECONDS).readTimeout(30, TimeUnit.SECONDS).build();

    public static void main(String[] arguments) throws Exception {
        ClientSession session = ClientSession.builder().server(URI.create(arguments[0]))
                .user(java.util.Optional.of(arguments[1])).source("java").catalog("lake")
                .timeZone(ZoneId.of("UTC")).locale(java.util.Locale.ROOT)
                .clientRequestTimeout(new Duration(30, TimeUnit.SECONDS)).build();
        List<String> statements = new BufferedReader(
                new InputStreamReader(System.in, StandardCharsets.UTF_8)).lines().toList();
        long deadline = System.nanoTime() + (long) (Double.parseDouble(arguments[3]) * 1e9);
        long pauseMillis = (long) (Double.parseDouble(arguments[4]) * 1e3);
        List<Thread> threads = new ArrayList<>();
        for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
            threads.add(new Thread(() -> repeatStatements(session, statements, deadline, pauseMillis)));
            threads.get(index).start();
        }
        for (Thread thread : threads) {
            thread.join();
        }
        HTTP_CLIENT.connectionPool().evictAll();
    }

    private static void repeatStatements(
            ClientSession session, List<String> statements, long deadline, long pauseMillis) {
        try {
            do {
                for (String sql : statements) {
                    System.out.println(MAPPER.writeValueAsString(runStatement(session, sql)));
                    Thread.sleep(pauseMillis);
                }
            } while (System.nanoTime() < deadline);
        } catch (Exception error) {
            error.printStackTrace();
            System.exit(1);
        }
    }

    private static Map<String, Object> runStatement(ClientSession session, String sql) {
        Map<String, Object> outcome = new HashMap<>(Map.of("sql", sql, "is_posted", false));
        List<List<Object>> rows = new ArrayList<>();
        long start = System.nanoTime();
        long rowCount = 0;
        try (StatementClient client = StatementClientFactory.newStatementClient(HTTP_CLIENT, session, sql)) {
            outcome.put("is_posted", true);
            for (; client.isRunning(); client.advance()) {
                Iterable<List<Object>> page = client.currentData().getData();
                for (List<Object> row : page == null ? List.<List<Object>>of() : page) {
                    if (rowCount++ < MAX_PRINTED_ROW_COUNT) {
                        rows.add(row);
                    }
                }
            }
            if (client.finalStatusInfo().getError() != null) {
                outcome.put("error", client.finalStatusInfo().getError().getErrorName() + ": "
                        + client.finalStatusInfo().getError().getMessage());
            }
        } catch (RuntimeException error) {
            outcome.put("error", error.toString());
        }
        outcome.putAll(Map.of("rows", rows, "row_count", rowCount, "seconds", (System.nanoTime() - start) / 1e9));
        return outcome;
    }
}
