//! The one error type that clients see. It crosses nodes and enters the ledger as data.

use serde::{Deserialize, Serialize};

/// Errors are copied to peers, the ledger and caches.
const MAX_MESSAGE_BYTES: usize = 32 << 10;

/// A result whose error can be reported to a client.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An error that can be reported to a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// Decides the SQLSTATE, the HTTP status and whether a task is retried.
    pub kind: ErrorKind,
    /// Names the cause.
    pub message: String,
}

impl Error {
    /// Returns the internal error for the `payload` of a panic in `activity`.
    pub fn from_panic(activity: &str, payload: &(dyn std::any::Any + Send)) -> Self {
        let message = (payload.downcast_ref::<&str>().copied())
            .or_else(|| payload.downcast_ref::<String>().map(String::as_str));
        Self::internal(format!("{activity} panicked: {}", message.unwrap_or("no message")))
    }

    /// Creates an error. It omits the middle of a very long `message`, which quotes a large value.
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        let mut message = message.into();
        if message.len() > MAX_MESSAGE_BYTES {
            let head = &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES / 2)];
            let tail =
                &message[message.ceil_char_boundary(message.len() - MAX_MESSAGE_BYTES / 4)..];
            message = format!("{head}…{tail}");
        }
        Self { kind, message }
    }

    /// Creates the error for a broken invariant.
    pub fn internal(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Internal, message)
    }
}

/// Defines [`ErrorKind`] from one table of variants and SQLSTATEs.
macro_rules! define_error_kinds {
    ($($(#[$doc:meta])* $kind:ident = $sqlstate:literal,)*) => {
        /// The class of an [`Error`]. It is serialised as its SQLSTATE, so variants may be added
        /// anywhere without changing stored records.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(into = "&str", from = "String")]
        pub enum ErrorKind {
            $($(#[$doc])* $kind,)*
        }

        impl ErrorKind {
            /// Returns PostgreSQL's five-character code for this kind.
            pub fn get_sqlstate(self) -> &'static str {
                match self {
                    $(Self::$kind => $sqlstate,)*
                }
            }
        }

        impl From<String> for ErrorKind {
            fn from(sqlstate: String) -> Self {
                match sqlstate.as_str() {
                    $($sqlstate => Self::$kind,)*
                    _ => Self::Internal,
                }
            }
        }
    };
}

define_error_kinds! {
    /// The client broke the wire protocol.
    ProtocolViolation = "08P01",
    /// Valid SQL, or a table feature, that Shoal refuses.
    Unsupported = "0A000",
    /// A scalar subquery returned more than one row.
    CardinalityViolation = "21000",
    /// A value that an operator or function cannot process.
    InvalidData = "22000",
    /// A number does not fit its type.
    NumericOverflow = "22003",
    /// Text that has not the syntax of a date, a time or an interval.
    InvalidDatetime = "22007",
    /// A field of a date or a time is out of range.
    DatetimeOverflow = "22008",
    /// The offset of a time zone is out of range.
    ZoneOffsetOverflow = "22009",
    /// A field of an interval is out of range.
    IntervalOverflow = "22015",
    /// A negative length of a substring.
    InvalidSubstring = "22011",
    /// Division by zero.
    DivisionByZero = "22012",
    /// A regular expression that does not compile.
    InvalidRegex = "2201B",
    /// The logarithm of zero or of a negative number.
    InvalidLogarithm = "2201E",
    /// A power or a square root that is no real number.
    InvalidPower = "2201F",
    /// The bounds or the count of `width_bucket` define no buckets.
    InvalidBuckets = "2201G",
    /// Text that is not UTF-8, or has a NUL byte.
    InvalidEncoding = "22021",
    /// An invalid setting, parameter or function argument.
    InvalidParameter = "22023",
    /// An invalid escape of a `LIKE` pattern.
    InvalidEscape = "22025",
    /// Text that is not a value of the requested type.
    InvalidText = "22P02",
    /// Bytes that are not a value of the requested type in binary format.
    InvalidBinary = "22P03",
    /// The data of `COPY` does not have its format.
    InvalidCopyData = "22P04",
    /// The statement cannot be a part of a transaction.
    ActiveTransaction = "25001",
    /// A write has NULL for a required column.
    NotNullViolation = "23502",
    /// A statement that would write.
    ReadOnly = "25006",
    /// A statement that needs a transaction block is outside one.
    NoActiveTransaction = "25P01",
    /// A statement in a transaction that an earlier error aborted.
    TransactionAborted = "25P02",
    /// No such prepared statement.
    UndefinedStatement = "26000",
    /// Authentication failed.
    InvalidPassword = "28P01",
    /// No such portal.
    UndefinedPortal = "34000",
    /// No such savepoint.
    UndefinedSavepoint = "3B001",
    /// A namespace does not exist.
    UndefinedSchema = "3F000",
    /// A write has not committed, because of a concurrent one.
    WriteConflict = "40001",
    /// A write may or may not have committed.
    UnknownOutcome = "40003",
    /// A statement that parses but cannot be planned.
    InvalidQuery = "42000",
    /// The user may not access the object.
    PermissionDenied = "42501",
    /// A statement that does not parse.
    Syntax = "42601",
    /// No such column.
    UndefinedColumn = "42703",
    /// The ledger has no query with the given ID.
    UnknownQuery = "42704",
    /// Values that must have one type, such as the results of `CASE`, have none.
    TypeMismatch = "42804",
    /// No such function.
    UndefinedFunction = "42883",
    /// No such table.
    UndefinedTable = "42P01",
    /// A portal of that name exists.
    DuplicatePortal = "42P03",
    /// A prepared statement of that name exists.
    DuplicateStatement = "42P05",
    /// A namespace of that name exists.
    DuplicateSchema = "42P06",
    /// A table or view of that name exists.
    DuplicateTable = "42P07",
    /// The cluster refused the query before accepting it. The client may retry.
    Busy = "53000",
    /// The query exceeded its memory limit.
    OutOfMemory = "53200",
    /// The node has reached its limit of client connections.
    TooManyConnections = "53300",
    /// The input exceeded a limit of size or nesting.
    LimitExceeded = "54000",
    /// A portal that has failed or completed cannot run again.
    InvalidPortalState = "55000",
    /// The query was cancelled, or exceeded `statement_timeout`.
    Cancelled = "57014",
    /// The node ended the session between two statements, because it is shutting down.
    Shutdown = "57P01",
    /// The query lost its driver and did not finish in time, or lost too many drivers.
    DriverLost = "57P02",
    /// One of the catalogs of a listing did not answer. Unlike [`Self::Unavailable`], no node retries it.
    IncompleteListing = "58000",
    /// The object store, a catalog or a peer did not answer.
    Unavailable = "58030",
    /// A file that a table references does not exist.
    MissingFile = "58P01",
    /// A conditional write found that its object exists.
    AlreadyExists = "58P02",
    /// A broken invariant in Shoal.
    Internal = "XX000",
    /// A file or record violates its format.
    Corrupt = "XX001",
}

impl ErrorKind {
    /// Returns whether the same work may succeed later or on another node.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Busy | Self::Unavailable)
    }

    /// Returns whether an error of this kind that came from the object store may be one node's
    /// alone, as with an expired key, a missing mount or a faulty proxy.
    pub fn may_be_node_local(self) -> bool {
        self.is_transient() || matches!(self, Self::PermissionDenied | Self::MissingFile)
    }
}

impl From<ErrorKind> for &str {
    fn from(kind: ErrorKind) -> Self {
        kind.get_sqlstate()
    }
}
