//! Errors that name the data file that caused them.

use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

use parquet::errors::ParquetError;
use shoal_core::{Error, ErrorKind, Result};

/// Creates the error for a file at `url` that cannot be decoded.
pub(crate) fn create_corrupt_error(url: &str, cause: impl Display) -> Error {
    Error::new(ErrorKind::Corrupt, format!("cannot read Parquet file {url}: {cause}"))
}

/// Runs `decode`, which interprets the contents of the file at `url`, and reports its error or
/// panic as a corrupt file: the `parquet` crate panics on some malformed input.
///
/// After an error the caller must discard any state that `decode` mutates.
pub(crate) fn run_decoder<T>(
    url: &str,
    decode: impl FnOnce() -> Result<T, ParquetError>,
) -> Result<T> {
    match catch_unwind(AssertUnwindSafe(decode)) {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(ParquetError::General(message))) => Err(create_corrupt_error(url, message)),
        Ok(Err(ParquetError::NYI(cause))) => Err(Error::new(
            ErrorKind::Unsupported,
            format!("cannot read Parquet file {url}: {cause}"),
        )),
        Ok(Err(error)) => Err(create_corrupt_error(url, error)),
        Err(payload) => {
            let message = payload.downcast_ref::<String>().map(String::as_str);
            let message = message.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default();
            Err(create_corrupt_error(url, format_args!("the decoder panicked: {message}")))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_a_panic_as_a_corrupt_file() {
        let error = run_decoder::<()>("s3://lake/a", || panic!("index {}", line!())).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Corrupt);
        assert!(error.message.contains("s3://lake/a: the decoder panicked: index"), "{error}");
    }
}
