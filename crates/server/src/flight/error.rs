//! Errors as gRPC statuses.

use std::fmt::Display;

use shoal_core::{Error, ErrorKind};
use tonic::{Code, Status};

/// The message travels percent-encoded in a header, and gRPC's C++ client limits headers to 8 KiB.
const MAX_MESSAGE_BYTES: usize = 2000;

pub(super) fn convert_error(error: Error) -> Status {
    use ErrorKind::*;
    let code = match error.kind {
        // Only an error that is worth a retry has one of these two codes.
        Busy => Code::ResourceExhausted,
        IncompleteListing | Unavailable | TooManyConnections => Code::Unavailable,
        InvalidPassword => Code::Unauthenticated,
        PermissionDenied => Code::PermissionDenied,
        UnknownQuery | UndefinedTable => Code::NotFound,
        Cancelled => Code::Cancelled,
        DriverLost => Code::Aborted,
        Unsupported => Code::Unimplemented,
        Corrupt | MissingFile => Code::DataLoss,
        Internal | OutOfMemory => Code::Internal,
        _ => Code::InvalidArgument,
    };
    let message = &error.message[..error.message.floor_char_boundary(MAX_MESSAGE_BYTES)];
    Status::new(code, format!("{message} (SQLSTATE {})", error.kind.get_sqlstate()))
}

/// Reports that the client sent an invalid `subject`.
pub(super) fn report_malformed(subject: &str, cause: impl Display) -> Error {
    Error::new(ErrorKind::ProtocolViolation, format!("invalid {subject}: {cause}"))
}

pub(super) fn report_unsupported(feature: &str) -> Error {
    Error::new(ErrorKind::Unsupported, format!("{feature} is not supported"))
}
