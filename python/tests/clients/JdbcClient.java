import java.sql.*;
import java.util.*;

/** Prints what pgjdbc reports for the tables of tables.py. The argument is a JDBC URL. */
public class JdbcClient {
    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0])) {
            printMetadata(connection.getMetaData());
            printSamples(connection);
            printRepeatedQuery(connection);
            printFetchedRows(connection);
        }
    }

    static void printMetadata(DatabaseMetaData metadata) throws SQLException {
        printRows("schemas", metadata.getSchemas(null, "fre%"), "TABLE_SCHEM");
        for (String schema : List.of("billing", "freight")) {
            printRows("tables", metadata.getTables(null, schema, "%", null), "TABLE_NAME", "TABLE_TYPE");
            printRows("columns", metadata.getColumns(null, schema, "%", "%"), "TABLE_NAME", "COLUMN_NAME",
                    "DATA_TYPE", "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "NULLABLE", "ORDINAL_POSITION");
        }
        printRows("primary keys", metadata.getPrimaryKeys(null, "freight", "shipments"), "PK_NAME");
        printRows("foreign keys", metadata.getImportedKeys(null, "freight", "shipments"), "FK_NAME");
        printRows("indexes", metadata.getIndexInfo(null, "freight", "shipments", false, true), "INDEX_NAME");
        printRows("functions", metadata.getFunctions(null, "freight", "%"), "FUNCTION_NAME");
        printRows("procedures", metadata.getProcedures(null, "freight", "%"), "PROCEDURE_NAME");
        printRows("types", metadata.getUDTs(null, "freight", "%", new int[] {Types.DISTINCT}), "TYPE_NAME");
        System.out.println(metadata.getTypeInfo().next() + " " + metadata.getCatalogs().next());
        System.out.println(metadata.getSQLKeywords().contains("ilike") + " " + metadata.getMaxTableNameLength());
        System.out.println(metadata.getDefaultTransactionIsolation());
    }

    static void printSamples(Connection connection) throws SQLException {
        ResultSet rows = connection.createStatement().executeQuery("SELECT * FROM billing.samples");
        ResultSetMetaData columns = rows.getMetaData();
        rows.next();
        for (int number = 1; number <= columns.getColumnCount(); number++) {
            Object value = rows.getObject(number);
            value = value instanceof Array array ? array.getArray() : value;
            System.out.println(Arrays.deepToString(new Object[] {columns.getColumnLabel(number),
                    columns.getColumnTypeName(number), columns.getPrecision(number), value}));
        }
    }

    /** The driver switches to a named statement and binary values at the fifth execution. */
    static void printRepeatedQuery(Connection connection) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(
                "SELECT * FROM freight.shipments WHERE id = ? AND shipped_at >= ? AND city <> ?");
        for (int id = 0; id < 8; id++) {
            statement.setLong(1, id);
            statement.setTimestamp(2, Timestamp.valueOf("2025-01-01 00:00:00"));
            statement.setString(3, "Lagos");
            printRows("shipment", statement.executeQuery(), "id", "city", "weight", "shipped_at");
        }
    }

    static void printFetchedRows(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        connection.setReadOnly(true);
        Statement statement = connection.createStatement();
        statement.setFetchSize(64);
        printRows("fetched", statement.executeQuery("SELECT id FROM freight.shipments ORDER BY id"), "id");
        connection.commit();
    }

    static void printRows(String label, ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            List<Object> values = new ArrayList<>();
            for (String column : columns) {
                values.add(rows.getObject(column));
            }
            System.out.println(label + " " + values);
        }
    }
}
