//! Generates damaged copies of valid inputs, for tests that a parser returns instead of panicking.
//!
//! The inputs depend only on `SHOAL_FUZZ_SEED` (default 0), so a failure repeats. `SHOAL_FUZZ_SCALE`
//! (default 1) multiplies their number. `SHOAL_FUZZ_TRACE=1`, with `--nocapture`, prints each one,
//! which finds the cause of an abort.

use std::ops::Deref;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const MAX_MUTATIONS: u32 = 3;
const MAX_SPAN_BYTES: usize = 24;
const MAX_REPETITIONS: usize = 200;

/// Boundaries of integers, as text, as fixed-width values and as varints, and awkward characters.
const TOKENS: &[&[u8]] = &[
    b"0",
    b"-1",
    b"255",
    b"65536",
    b"2147483647",
    b"-2147483648",
    b"9223372036854775807",
    b"-9223372036854775808",
    b"99999999999999999999999999999999999999999",
    b"1e308",
    b"NaN",
    b"null",
    b"\0",
    b"\0\0\0\0",
    b"\x7f\xff\xff\xff",
    b"\xff\xff\xff\x7f",
    b"\x80\0\0\0",
    b"\xff\xff\xff\xff",
    b"\xfe\xff\xff\xff\x0f",
    b"\xfe\xff\xff\xff\xff\xff\xff\xff\xff\x01",
    b"\\",
    b"\"",
    b"'",
    b"%",
    "é".as_bytes(),
    "İ".as_bytes(),
    "🐟".as_bytes(),
];

/// One input. If the test panics while it is alive, it prints itself.
pub struct Input(Vec<u8>);

impl Input {
    /// Returns the input with invalid UTF-8 replaced.
    pub fn to_text(&self) -> String {
        String::from_utf8_lossy(&self.0).into_owned()
    }
}

impl Deref for Input {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Input {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("failing input: b\"{}\"", self.0.escape_ascii());
        }
    }
}

/// Returns `count` mutations, times the scale, of the valid inputs in `corpus`.
pub fn generate_inputs(corpus: &[impl AsRef<[u8]>], count: u64) -> impl Iterator<Item = Input> {
    let mut random = StdRng::seed_from_u64(read_variable("SHOAL_FUZZ_SEED").unwrap_or(0));
    let is_traced = read_variable("SHOAL_FUZZ_TRACE") == Some(1);
    (0..count * read_variable("SHOAL_FUZZ_SCALE").unwrap_or(1)).map(move |_| {
        let [original, donor] =
            [(); 2].map(|()| corpus.choose(&mut random).expect("corpus is not empty").as_ref());
        let mut input = original.to_vec();
        for _ in 0..random.random_range(1..=MAX_MUTATIONS) {
            mutate_input(&mut input, donor, &mut random);
        }
        if is_traced {
            eprintln!("input: b\"{}\"", input.escape_ascii());
        }
        Input(input)
    })
}

fn mutate_input(input: &mut Vec<u8>, donor: &[u8], random: &mut StdRng) {
    let (span, donor_span) = (choose_span(input, random), choose_span(donor, random));
    let token = *TOKENS.choose(random).expect("TOKENS is not empty");
    let replace_at = |start: usize, length: usize| start..input.len().min(start + length);
    let (range, replacement) = match random.random_range(0..16) {
        0..3 => (replace_at(span.start, 1), vec![random.random()]),
        3..5 => {
            let byte = input.get(span.start).copied().unwrap_or_default();
            (replace_at(span.start, 1), vec![byte ^ (1 << random.random_range(0..8))])
        }
        // Keeps the length, and so the offsets in a binary format.
        5..7 => (replace_at(span.start, token.len()), token.to_vec()),
        7..10 => (find_word(input, span.start), token.to_vec()),
        10..12 => {
            (find_word(input, span.start), donor[find_word(donor, donor_span.start)].to_vec())
        }
        12 => (span, donor[donor_span].to_vec()),
        13 => (span.clone(), input[span].repeat(random.random_range(2..=MAX_REPETITIONS))),
        14 => (span, Vec::new()),
        _ => (span.start..input.len(), Vec::new()),
    };
    input.splice(range, replacement);
}

fn choose_span(bytes: &[u8], random: &mut StdRng) -> std::ops::Range<usize> {
    let start = random.random_range(0..=bytes.len());
    start..bytes.len().min(start + random.random_range(1..=MAX_SPAN_BYTES))
}

/// Returns the run of letters and digits around `index`, which may be empty.
fn find_word(bytes: &[u8], index: usize) -> std::ops::Range<usize> {
    let is_word = |byte: &&u8| byte.is_ascii_alphanumeric();
    let before_count = bytes[..index].iter().rev().take_while(is_word).count();
    index - before_count..index + bytes[index..].iter().take_while(is_word).count()
}

fn read_variable(name: &str) -> Option<u64> {
    let text = std::env::var(name).ok()?;
    Some(text.parse().unwrap_or_else(|error| panic!("{name}={text} is not a count: {error}")))
}
