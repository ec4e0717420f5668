//! Translation between DataFusion's errors and the errors that clients see.

use std::error::Error as StdError;
use std::sync::LazyLock;

use arrow::error::ArrowError;
use datafusion::common::{DataFusionError, SchemaError};
use regex_automata::meta::Regex;
use shoal_core::{Error, ErrorKind};

/// DataFusion reports these conditions only as text. The first matching fragment decides.
const KINDS_BY_FRAGMENT: &[(&str, ErrorKind)] = &[
    ("Regular expression did not compile", ErrorKind::InvalidRegex),
    ("Invalid function", ErrorKind::UndefinedFunction),
    ("No function matches", ErrorKind::UndefinedFunction),
    ("type: value does not fit", ErrorKind::NumericOverflow),
    ("Cannot cast string", ErrorKind::InvalidText),
    ("Cannot cast value", ErrorKind::InvalidText),
    ("Can't cast value", ErrorKind::NumericOverflow),
    ("too large to store", ErrorKind::NumericOverflow),
    ("too small to store", ErrorKind::NumericOverflow),
    ("verflow", ErrorKind::NumericOverflow),
    ("is out of range Int", ErrorKind::NumericOverflow),
    ("negative count not allowed", ErrorKind::InvalidSubstring),
    ("overlay start position", ErrorKind::InvalidSubstring),
    ("square root of a negative number", ErrorKind::InvalidPower),
    ("field position must not be zero", ErrorKind::InvalidParameter),
    ("Failed to decode from", ErrorKind::InvalidParameter),
    ("Nested comparison", ErrorKind::Unsupported),
    ("more than one row", ErrorKind::CardinalityViolation),
];

/// Arrow reports an integer that is out of range as it does any other invalid text.
static INTEGER_OVERFLOW: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^Cannot cast string '[+-]?[0-9]+' to value of Int").expect("the pattern is valid")
});

/// Advice that DataFusion appends to a message, which doesn't apply to Shoal's users.
const BOILERPLATE: &[&str] =
    &["\nThis issue was likely caused", "\n\tCandidate functions", ", currently only \""];

/// DataFusion follows each of these with the internal form of an expression or an operator.
const PLAN_DUMP_PREFIXES: &[&str] =
    &["Physical plan does not support logical expression ", "Unsupported logical plan: "];

/// Matches the start of a printed operator or of a value's `Debug` form.
static INTERNAL_FORM: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x-u) \b [A-Z]\w+Exec \b | \b ([A-Z]\w+ \()* [A-Z]\w+ \ \{ \s
        | \b (Aggregate | Distinct(On)? | EmptyRelation | Filter | \w+\ Join | Limit | Projection | Sort
              | Subquery(Alias)? | TableScan | Unnest | Values | WindowAggr) : \s";
    Regex::new(pattern).expect("the pattern is valid")
});

/// DataFusion follows each of these with the bound forms of both calls.
const NESTING_ERRORS: &[&str] = &[
    "Aggregate function calls cannot be nested",
    "Aggregate function calls cannot contain window function calls",
    "Window function calls cannot be nested",
];

/// Classifies `error` by its root cause. An [`Error`] wrapped in it is returned unchanged.
pub fn convert_error(error: DataFusionError) -> Error {
    convert_cause(&error)
}

/// Wraps an error so that it passes through DataFusion to [`convert_error`].
pub fn wrap_error(kind: ErrorKind, message: impl Into<String>) -> DataFusionError {
    DataFusionError::External(Box::new(Error::new(kind, message)))
}

fn convert_cause(cause: &(dyn StdError + 'static)) -> Error {
    if let Some(error) = cause.downcast_ref::<Error>() {
        error.clone()
    } else if let Some(error) = cause.downcast_ref::<DataFusionError>() {
        convert_datafusion_error(error)
    } else if let Some(error) = cause.downcast_ref::<ArrowError>() {
        convert_arrow_error(error)
    } else {
        let create_internal_error = || create_error(ErrorKind::Internal, &cause.to_string());
        cause.source().map_or_else(create_internal_error, convert_cause)
    }
}

/// Returns an error with the part of a library's `message` that precedes any internal form.
fn create_error(kind: ErrorKind, message: &str) -> Error {
    match INTERNAL_FORM.find(message) {
        Some(dump) => {
            let start = message[..dump.start()].trim_end_matches(['[', '(', '"', '\'', '\n', ' ']);
            Error::new(kind, format!("{start} (internal details omitted)"))
        }
        None => Error::new(kind, message),
    }
}

fn convert_datafusion_error(error: &DataFusionError) -> Error {
    use DataFusionError as Source;
    match error {
        Source::Context(_, cause) | Source::Diagnostic(_, cause) => convert_datafusion_error(cause),
        Source::Shared(cause) => convert_datafusion_error(cause),
        Source::Collection(causes) if !causes.is_empty() => convert_datafusion_error(&causes[0]),
        Source::External(cause) => convert_cause(cause.as_ref()),
        Source::ArrowError(cause, _) => convert_arrow_error(cause),
        Source::ParquetError(cause) => match cause.source() {
            Some(source) => convert_cause(source),
            None => Error::new(ErrorKind::Corrupt, cause.to_string()),
        },
        Source::SchemaError(cause, _) => match cause.as_ref() {
            SchemaError::FieldNotFound { field, .. } => {
                let message = format!("column {:?} does not exist", field.flat_name());
                Error::new(ErrorKind::UndefinedColumn, message)
            }
            other => create_error(ErrorKind::InvalidQuery, &other.to_string()),
        },
        Source::SQL(cause, _) => Error::new(ErrorKind::Syntax, cause.to_string()),
        Source::NotImplemented(message) => {
            create_error(ErrorKind::Unsupported, &omit_plan(message))
        }
        Source::Plan(message) => classify_message(message, ErrorKind::InvalidQuery),
        Source::Execution(message) => classify_message(message, ErrorKind::InvalidData),
        Source::Internal(message) => classify_message(message, ErrorKind::Internal),
        Source::ResourcesExhausted(message) => Error::new(ErrorKind::OutOfMemory, message),
        _ => create_error(ErrorKind::Internal, &error.strip_backtrace()),
    }
}

fn convert_arrow_error(error: &ArrowError) -> Error {
    match error {
        ArrowError::ExternalError(cause) => convert_cause(cause.as_ref()),
        ArrowError::DivideByZero => Error::new(ErrorKind::DivisionByZero, "division by zero"),
        ArrowError::ArithmeticOverflow(message) => {
            Error::new(ErrorKind::NumericOverflow, format!("value out of range: {message}"))
        }
        ArrowError::ParseError(message) => Error::new(ErrorKind::InvalidText, message),
        ArrowError::CastError(message)
        | ArrowError::ComputeError(message)
        | ArrowError::InvalidArgumentError(message) => {
            classify_message(message, ErrorKind::InvalidData)
        }
        ArrowError::NotYetImplemented(message) => Error::new(ErrorKind::Unsupported, message),
        ArrowError::MemoryError(message) => Error::new(ErrorKind::OutOfMemory, message),
        ArrowError::ParquetError(message) => Error::new(ErrorKind::Corrupt, message),
        _ => create_error(ErrorKind::Internal, &error.to_string()),
    }
}

/// Keeps only the kind of the expression or operator whose internal form `message` ends with.
fn omit_plan(message: &str) -> String {
    match PLAN_DUMP_PREFIXES.iter().find_map(|prefix| message.strip_prefix(prefix)) {
        Some(dump) => {
            let kind = dump.split(|it: char| !it.is_alphanumeric()).next().unwrap_or_default();
            format!("{kind} is not supported in this position")
        }
        None => message.to_owned(),
    }
}

fn classify_message(message: &str, default_kind: ErrorKind) -> Error {
    let end = BOILERPLATE.iter().filter_map(|suffix| message.find(suffix)).min();
    let message = &message[..end.unwrap_or(message.len())];
    let nesting_error = NESTING_ERRORS.iter().copied().find(|prefix| message.starts_with(prefix));
    let message = nesting_error.unwrap_or(message);
    if INTEGER_OVERFLOW.is_match(message) {
        return Error::new(ErrorKind::NumericOverflow, format!("value out of range: {message}"));
    }
    let entry = KINDS_BY_FRAGMENT.iter().find(|(fragment, _)| message.contains(fragment));
    create_error(
        entry.map_or(default_kind, |(_, kind)| *kind),
        &message.replace('\n', " ").replace("While expanding wildcard, ", ""),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_message_shows_a_plan() {
        use DataFusionError::{Execution, Internal, NotImplemented, Plan};
        for dump in [
            r#"["SortExec: expr=[k@0 ASC]", "EmptyExec"]"#,
            "\nLeft Join: a.k = b.k\n  TableScan: a",
            r#"Column(Column { relation: None, name: "k" })"#,
        ] {
            for create_source in [Execution, Internal, NotImplemented, Plan] {
                let error = convert_error(create_source(format!("invalid input: {dump}")));
                assert_eq!(error.message, "invalid input: (internal details omitted)");
            }
        }
    }
}
