//! Errors under the names and codes of Trino's `StandardErrorCode`.

use serde_json::{Value, json};
use shoal_core::{Error, ErrorKind};

const FIRST_INTERNAL_CODE: u32 = 0x1_0000;
const FIRST_RESOURCE_CODE: u32 = 0x2_0000;

pub(super) fn format_error(error: &Error) -> Value {
    let (name, code) = classify_error(error);
    let error_type = match code {
        ..FIRST_INTERNAL_CODE => "USER_ERROR",
        FIRST_INTERNAL_CODE..FIRST_RESOURCE_CODE => "INTERNAL_ERROR",
        FIRST_RESOURCE_CODE.. => "INSUFFICIENT_RESOURCES",
    };
    json!({
        "message": error.message,
        "sqlState": error.kind.get_sqlstate(),
        "errorCode": code,
        "errorName": name,
        "errorType": error_type,
        "failureInfo": {"type": name, "message": error.message, "suppressed": [], "stack": []},
    })
}

fn classify_error(error: &Error) -> (&'static str, u32) {
    use ErrorKind::*;
    match error.kind {
        Syntax => ("SYNTAX_ERROR", 1),
        // A timeout has the SQLSTATE of a cancellation, and the ledger stores only that and the message.
        Cancelled
            if ["timeout", "--result-retention"].iter().any(|it| error.message.contains(it)) =>
        {
            ("EXCEEDED_TIME_LIMIT", FIRST_RESOURCE_CODE + 3)
        }
        Cancelled => ("USER_CANCELED", 3),
        PermissionDenied => ("PERMISSION_DENIED", 4),
        UndefinedStatement | UnknownQuery => ("NOT_FOUND", 5),
        UndefinedFunction => ("FUNCTION_NOT_FOUND", 6),
        InvalidBuckets | InvalidEscape | InvalidLogarithm | InvalidParameter | InvalidPower
        | InvalidRegex | InvalidSubstring => ("INVALID_FUNCTION_ARGUMENT", 7),
        DivisionByZero => ("DIVISION_BY_ZERO", 8),
        InvalidDatetime | InvalidEncoding | InvalidText => ("INVALID_CAST_ARGUMENT", 9),
        Unsupported => ("NOT_SUPPORTED", 13),
        NumericOverflow => ("NUMERIC_VALUE_OUT_OF_RANGE", 19),
        NoActiveTransaction => ("NOT_IN_TRANSACTION", 21),
        ReadOnly => ("READ_ONLY_VIOLATION", 23),
        ActiveTransaction => ("AUTOCOMMIT_WRITE_CONFLICT", 25),
        CardinalityViolation => ("SUBQUERY_MULTIPLE_ROWS", 28),
        UndefinedTable => ("TABLE_NOT_FOUND", 46),
        UndefinedColumn => ("COLUMN_NOT_FOUND", 47),
        TypeMismatch => ("TYPE_MISMATCH", 58),
        Corrupt | DriverLost | IncompleteListing | Internal | MissingFile | Unavailable
        | UnknownOutcome => ("GENERIC_INTERNAL_ERROR", FIRST_INTERNAL_CODE),
        LimitExceeded | TooManyConnections => {
            ("GENERIC_INSUFFICIENT_RESOURCES", FIRST_RESOURCE_CODE)
        }
        OutOfMemory => ("EXCEEDED_GLOBAL_MEMORY_LIMIT", FIRST_RESOURCE_CODE + 1),
        Busy => ("QUERY_QUEUE_FULL", FIRST_RESOURCE_CODE + 2),
        _ => ("GENERIC_USER_ERROR", 0),
    }
}
