//! Turns a signed request into an anonymous one with a plain, verified body.
//!
//! `s3s` decodes `aws-chunked` only while it verifies a signature, which needs the client's
//! secret key. A server that accepts any credentials has to decode the body itself.

use bytes::{Buf, Bytes, BytesMut};
use hyper::header::{AUTHORIZATION, CONTENT_ENCODING, CONTENT_LENGTH, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Uri};
use s3s::checksum::ChecksumHasher;
use s3s::crypto::Checksum;
use s3s::{S3Result, s3_error};

pub(crate) fn remove_signature(head: &mut Parts) {
    head.headers.remove(AUTHORIZATION);
    let Some(query) = head.uri.query().filter(|query| query.contains("Signature=")) else { return };
    let is_signature =
        |text: &str| text.starts_with("X-Amz-Signature=") || text.starts_with("Signature=");
    let parameters: Vec<_> =
        query.split('&').filter(|parameter| !is_signature(parameter)).collect();
    head.uri = Uri::try_from(format!("{}?{}", head.uri.path(), parameters.join("&")))
        .expect("removing a parameter keeps a URI valid");
}

/// Removes the `aws-chunked` framing, if there is any, and moves its trailers into `headers`.
pub(crate) fn decode_body(headers: &mut HeaderMap, mut body: Bytes) -> S3Result<Bytes> {
    let get_header = |name: &str| headers.get(name).and_then(|value| value.to_str().ok());
    if get_header("x-amz-content-sha256").is_some_and(|value| value.starts_with("STREAMING-"))
        || get_header(CONTENT_ENCODING.as_str()).is_some_and(|value| value.contains("aws-chunked"))
    {
        let expected_length = get_header("x-amz-decoded-content-length").map(str::parse::<usize>);
        body = decode_chunks(headers, body)
            .filter(|body| expected_length.is_none_or(|length| length == Ok(body.len())))
            .ok_or_else(|| s3_error!(IncompleteBody, "the aws-chunked body is malformed"))?;
    }
    headers.insert(CONTENT_LENGTH, body.len().into());
    Ok(body)
}

/// Parses `(<hex size>[;extension] CRLF <data> CRLF)* 0[;extension] CRLF (<name>:<value> CRLF)*`.
fn decode_chunks(headers: &mut HeaderMap, mut encoded: Bytes) -> Option<Bytes> {
    let mut decoded = BytesMut::with_capacity(encoded.len());
    loop {
        let line = split_line(&mut encoded)?;
        let size =
            usize::from_str_radix(str::from_utf8(&line).ok()?.split(';').next()?, 16).ok()?;
        if size == 0 {
            break;
        }
        decoded.extend_from_slice(encoded.get(..size)?);
        encoded.advance(size);
        split_line(&mut encoded).filter(Bytes::is_empty)?;
    }
    for trailer in str::from_utf8(&encoded).ok()?.lines().filter(|line| !line.trim().is_empty()) {
        let (name, value) = trailer.split_once(':')?;
        let name = HeaderName::try_from(name).ok()?;
        headers.try_insert(name, HeaderValue::try_from(value.trim()).ok()?).ok()?;
    }
    Some(decoded.freeze())
}

fn split_line(input: &mut Bytes) -> Option<Bytes> {
    let length = input.windows(2).position(|window| window == b"\r\n")?;
    Some(input.split_to(length + 2).slice(..length))
}

/// Compares `body` with each `x-amz-checksum-*` header that is present.
pub(crate) fn verify_checksums(headers: &HeaderMap, body: &[u8]) -> S3Result<()> {
    let get_expected = |algorithm| headers.get(format!("x-amz-checksum-{algorithm}"));
    let mut hasher = ChecksumHasher {
        crc32: get_expected("crc32").map(|_| Checksum::new()),
        crc32c: get_expected("crc32c").map(|_| Checksum::new()),
        crc64nvme: get_expected("crc64nvme").map(|_| Checksum::new()),
        sha1: get_expected("sha1").map(|_| Checksum::new()),
        sha256: get_expected("sha256").map(|_| Checksum::new()),
    };
    hasher.update(body);
    let checksums = hasher.finalize();
    for (algorithm, actual) in [
        ("crc32", checksums.checksum_crc32),
        ("crc32c", checksums.checksum_crc32c),
        ("crc64nvme", checksums.checksum_crc64nvme),
        ("sha1", checksums.checksum_sha1),
        ("sha256", checksums.checksum_sha256),
    ] {
        if get_expected(algorithm).map(HeaderValue::as_bytes)
            != actual.as_deref().map(str::as_bytes)
        {
            return Err(s3_error!(BadDigest, "the body does not match its {algorithm} checksum"));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use s3s::S3ErrorCode;

    use super::*;

    fn decode_and_verify(body: &str) -> Result<Bytes, S3ErrorCode> {
        let mut headers = HeaderMap::new();
        headers.insert(CONTENT_ENCODING, HeaderValue::from_static("aws-chunked"));
        headers.insert("x-amz-decoded-content-length", 5.into());
        decode_body(&mut headers, body.to_owned().into())
            .and_then(|body| verify_checksums(&headers, &body).map(|()| body))
            .map_err(|error| error.code().clone())
    }

    #[test]
    fn signed_and_unsigned_chunks_are_decoded() {
        for body in [
            "2\r\nhe\r\n3\r\nllo\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n",
            "5;chunk-signature=ab\r\nhello\r\n0;chunk-signature=cd\r\n\r\n",
        ] {
            assert_eq!(decode_and_verify(body), Ok("hello".into()), "{body:?}");
        }
    }

    #[test]
    fn malformed_chunks_and_wrong_checksums_are_rejected() {
        for body in ["", "5\r\nhello\r\n", "4\r\nhell\r\n0\r\n\r\n", "ffffffffffffffff\r\nhello"] {
            assert_eq!(decode_and_verify(body), Err(S3ErrorCode::IncompleteBody), "{body:?}");
        }
        let corrupted = "5\r\nhallo\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n";
        assert_eq!(decode_and_verify(corrupted), Err(S3ErrorCode::BadDigest));
    }

    #[test]
    fn fuzz_chunks() {
        let valid =
            "2;chunk-signature=ab\r\nhe\r\n3\r\nllo\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n";
        for input in shoal_fuzz::generate_inputs(&[valid], 20_000) {
            assert!(decode_and_verify(&input.to_text()).ok().is_none_or(|body| body.len() == 5));
        }
    }
}
