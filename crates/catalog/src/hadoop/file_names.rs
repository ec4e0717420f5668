//! The names of metadata files.

use crate::contains_uuid;

/// Writers choose between these at each commit.
const SUFFIXES: [&str; 2] = [".metadata.json", ".gz.metadata.json"];

/// Early writers' name for compressed metadata.
const LEGACY_SUFFIX: &str = ".metadata.json.gz";

pub(crate) fn parse_foreign_version(name: &str) -> Option<u64> {
    // A Hadoop commit's temporary file is `<uuid>.metadata.json`, which may start with eight digits.
    let (version, rest) = name.split_once('-')?;
    let is_metadata = rest.ends_with(SUFFIXES[0]) && contains_uuid(rest);
    version.parse::<u32>().ok().filter(|_| is_metadata).map(u64::from)
}

pub(crate) fn parse_file_name(name: &str) -> Option<(u64, &'static str)> {
    let mut suffixes = SUFFIXES.into_iter().chain([LEGACY_SUFFIX]);
    suffixes.find_map(|it| Some((parse_version(name.strip_prefix('v')?.strip_suffix(it)?)?, it)))
}

/// Accepts only the spelling without a sign or leading zeros.
pub(super) fn parse_version(text: &str) -> Option<u64> {
    text.parse::<u64>().ok().filter(|&version| version < u64::MAX && version.to_string() == text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_file_names() {
        let corpus = ["v1.metadata.json", "v907.gz.metadata.json"];
        for input in shoal_fuzz::generate_inputs(&corpus, 5000) {
            let name = input.to_text();
            if let Some((version, suffix)) = parse_file_name(&name) {
                assert_eq!(format!("v{version}{suffix}"), name);
            }
        }
    }
}
