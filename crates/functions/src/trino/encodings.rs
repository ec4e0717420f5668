//! Bytes, digests and URLs.

use std::sync::LazyLock;

use base64::Engine;
use base64::alphabet::{STANDARD, URL_SAFE};
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use datafusion::common::Result;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use regex_automata::meta::Regex;
use sha2::Digest;

use super::create_argument_error;
use super::value::Value;
use crate::Kernel;

const BASE64_CONFIG: GeneralPurposeConfig = GeneralPurposeConfig::new()
    .with_decode_padding_mode(DecodePaddingMode::Indifferent)
    .with_decode_allow_trailing_bits(true);
const BASE64: GeneralPurpose = GeneralPurpose::new(&STANDARD, BASE64_CONFIG);
const BASE64_URL: GeneralPurpose = GeneralPurpose::new(&URL_SAFE, BASE64_CONFIG);
/// The characters that a form parameter escapes. A space becomes a plus sign.
const ESCAPED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'*').remove(b' ');

/// The parts of a URI by RFC 3986, appendix B.
static URI: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"^(?:(?<protocol>[^:/?#]*):)?(?://(?<authority>[^/?#]*))?(?<path>[^?#]*)(?:\?(?<query>[^#]*))?(?:#(?<fragment>[^#]*))?$";
    Regex::new(pattern).expect("the pattern is valid")
});
/// Matches what `java.net.URI` refuses: a character, an incomplete escape, a scheme or a missing part.
static INVALID_URI: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#"[\s\x00-\x1F\x7F-\x9F"<>\\^`{|}]|%[0-9a-fA-F]?([^0-9a-fA-F]|$)|^([^a-zA-Z/?#][^/?#:]*|[^/?#:]*[^-+.a-zA-Z0-9/?#:][^/?#:]*)?:|^[^/?#:]*:(#|$)|^([^/?#:]*:)?//$"#;
    Regex::new(pattern).expect("the pattern is valid")
});
/// The authority of a server. Java finds no host in any other, such as one with an underscore.
static SERVER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?i)^(?:[^@]*@)?(?<host>\[[0-9a-f:.]+\]|[0-9]+(?:\.[0-9]+){3}|[a-z0-9](?:[-a-z0-9]*[a-z0-9])?\.?|(?:[a-z0-9](?:[-a-z0-9]*[a-z0-9])?\.)+[a-z](?:[-a-z0-9]*[a-z0-9])?\.?)(?::(?<port>[0-9]*))?$";
    Regex::new(pattern).expect("the pattern is valid")
});

pub(super) const KERNELS: &[Kernel] = &[
    define_kernel!("to_utf8", |[text]| text.as_bytes().to_vec()),
    define_kernel!("from_utf8", |[bytes]| &*String::from_utf8_lossy(bytes.as_bytes())),
    define_kernel!("to_hex", |[bytes]| hex::encode_upper(bytes.as_bytes())),
    define_kernel!("from_hex", |[text]| convert_decoding(hex::decode(text.as_bytes()))?),
    define_kernel!("to_base64", |[bytes]| BASE64.encode(bytes.as_bytes())),
    define_kernel!("from_base64", |[text]| convert_decoding(BASE64.decode(text.as_bytes()))?),
    define_kernel!("to_base64url", |[bytes]| BASE64_URL.encode(bytes.as_bytes())),
    define_kernel!("from_base64url", |[text]| convert_decoding(
        BASE64_URL.decode(text.as_bytes())
    )?),
    define_kernel!("to_big_endian", |[value, size]| value.as_integer().to_be_bytes()
        [8 - size.as_integer() as usize..]
        .to_vec()),
    define_kernel!("from_big_endian_64", |[bytes]| i64::from_be_bytes(convert_decoding(
        bytes.as_bytes().try_into()
    )?)),
    define_kernel!("from_big_endian_32", |[bytes]| i64::from(i32::from_be_bytes(
        convert_decoding(bytes.as_bytes().try_into())?
    ))),
    define_kernel!("md5", |[bytes]| md5::Md5::digest(bytes.as_bytes()).to_vec()),
    define_kernel!("sha1", |[bytes]| sha1::Sha1::digest(bytes.as_bytes()).to_vec()),
    define_kernel!("sha256", |[bytes]| sha2::Sha256::digest(bytes.as_bytes()).to_vec()),
    define_kernel!("sha512", |[bytes]| sha2::Sha512::digest(bytes.as_bytes()).to_vec()),
    define_kernel!("crc32", |[bytes]| i64::from(crc32fast::hash(bytes.as_bytes()))),
    define_kernel!("xxhash64", |[bytes]| twox_hash::XxHash64::oneshot(0, bytes.as_bytes())
        .to_be_bytes()
        .to_vec()),
    define_kernel!("url_encode", |[text]| utf8_percent_encode(text.as_text(), ESCAPED_CHARACTERS)
        .to_string()
        .replace(' ', "+")),
    define_kernel!("url_decode", |[text]| decode_form_text(text.as_text())?),
    define_kernel!("url_extract", |[url, name]| find_url_part(url.as_text(), name.as_text())
        .map(|it| percent_decode_str(it).decode_utf8_lossy().into_owned())),
    define_kernel!("url_extract_parameter", |[url, name]| {
        let parameters = find_url_part(url.as_text(), "query")
            .filter(|it| !it.is_empty())
            .into_iter()
            .flat_map(|it| it.split('&'));
        let parameter = parameters
            .map(|it| it.split_once('=').unwrap_or((it, "")))
            .find(|it| it.0 == name.as_text());
        Value::from(parameter.map(|it| decode_form_text(it.1)).transpose()?)
    }),
];

fn convert_decoding<T>(decoded: Result<T, impl std::fmt::Display>) -> Result<T> {
    decoded.map_err(|error| create_argument_error(format!("cannot decode the argument: {error}")))
}

fn decode_form_text(text: &str) -> Result<String> {
    if !text
        .split('%')
        .skip(1)
        .all(|it| it.get(..2).is_some_and(|it| it.bytes().all(|it| it.is_ascii_hexdigit())))
    {
        return Err(create_argument_error(format!("{text:?} has an incomplete escape")));
    }
    Ok(percent_decode_str(&text.replace('+', " ")).decode_utf8_lossy().into_owned())
}

/// Returns the group `name` of the first match, or an empty text if that group has no part in it.
pub(super) fn find_group<'a>(
    regex: &Regex,
    text: &'a str,
) -> Option<impl Fn(&str) -> &'a str + use<'a>> {
    let mut captures = regex.create_captures();
    regex.captures(text, &mut captures);
    captures.is_match().then_some(move |name: &str| {
        captures.get_group_by_name(name).map_or("", |span| &text[span])
    })
}

/// Returns `None` for an invalid URL, and an empty text for a part that it lacks.
fn find_url_part<'a>(url: &'a str, name: &str) -> Option<&'a str> {
    let get_part = find_group(&URI, url).filter(|_| !INVALID_URI.is_match(url))?;
    let is_opaque =
        !get_part("protocol").is_empty() && !url[get_part("protocol").len() + 1..].starts_with('/');
    match name {
        _ if !is_opaque && get_part("path").contains(['[', ']']) => None,
        "path" | "query" if is_opaque => Some(""),
        "host" | "port" => {
            Some(find_group(&SERVER, get_part("authority")).map_or("", |it| it(name)))
        }
        _ => Some(get_part(name)),
    }
}
