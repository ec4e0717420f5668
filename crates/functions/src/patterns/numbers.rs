//! `to_char` of a number.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewBuilder};
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use datafusion::common::{DataFusionError, Result};
use shoal_core::ErrorKind;

use super::take_word;
use crate::Arguments;
use crate::decimals::format_rounded;
use crate::error::wrap_error;

/// All of PostgreSQL's keywords for numbers, each before its own prefixes.
const KEYWORDS: &str = "EEEE FM MI PL PR RN SG SP TH 0 9 . , B C D G L S V";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Item {
    Literal(char),
    Digit,
    Point,
    Separator,
    Minus,
    Currency,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum SignStyle {
    /// A space or `-` before the first digit.
    #[default]
    Plain,
    /// `S` before the digits.
    Leading,
    /// `S` after the digits.
    Trailing,
    /// `MI`.
    Positioned,
    /// `PR`.
    Brackets,
}

#[derive(Default)]
pub(super) struct Pattern {
    pub(super) items: Vec<Item>,
    pub(super) sign_style: SignStyle,
    /// Set by `FM`, which suppresses padding and trailing zeros.
    pub(super) is_compact: bool,
    pub(super) integer_width: usize,
    pub(super) fraction_width: usize,
    /// The digits on each side of the point that a `0` forces.
    min_integer_width: usize,
    min_fraction_width: usize,
}

pub(super) fn format_numbers(arguments: &Arguments) -> Result<ArrayRef> {
    let values = arguments.get_array(0)?;
    let mut results = StringViewBuilder::with_capacity(values.len());
    arguments.for_each_compiled(1, Pattern::compile, |row, pattern| {
        let text = pattern.filter(|_| values.is_valid(row)).map(|pattern| {
            round_number(&values, row, pattern.fraction_width).map(|it| pattern.format_number(&it))
        });
        results.append_option(text.transpose()?);
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
}

/// Returns `[-]digits.digits` with `fraction_width` fractional digits, or fewer if a float's
/// precision ends before that.
fn round_number(values: &ArrayRef, row: usize, fraction_width: usize) -> Result<String> {
    let (value, digit_count) = match values.data_type() {
        DataType::Float32 => (values.as_primitive::<Float32Type>().value(row).into(), f32::DIGITS),
        DataType::Float64 => (values.as_primitive::<Float64Type>().value(row), f64::DIGITS),
        _ => return format_rounded(values, row, fraction_width),
    };
    if !f64::is_finite(value) {
        return Err(create_pattern_error("the value NaN or Infinity"));
    }
    let integer_width = format!("{:.0}", f64::abs(value)).len();
    let kept_width = fraction_width.min((digit_count as usize).saturating_sub(integer_width));
    Ok(format!("{value:.kept_width$}"))
}

impl Pattern {
    pub(super) fn compile(mut text: &str) -> Result<Self> {
        let (mut pattern, mut is_in_quotes) = (Self::default(), false);
        while !text.is_empty() {
            let mut keywords = KEYWORDS.split(' ').filter(|_| !is_in_quotes);
            if let Some(keyword) = keywords.find(|name| take_word(&mut text, name).is_some()) {
                pattern.add_keyword(keyword)?;
                continue;
            }
            let mut characters = text.chars();
            match characters.next() {
                Some('"') => is_in_quotes = !is_in_quotes,
                Some('\\') if is_in_quotes || text.starts_with("\\\"") => {
                    pattern.items.extend(characters.next().map(Item::Literal));
                }
                character => pattern.items.extend(character.map(Item::Literal)),
            }
            text = characters.as_str();
        }
        if pattern.integer_width == 0 || pattern.has_point() && pattern.fraction_width == 0 {
            return Err(create_pattern_error(
                "a pattern without a digit on each side of its point",
            ));
        }
        Ok(pattern)
    }

    pub(super) fn has_point(&self) -> bool {
        self.items.contains(&Item::Point)
    }

    fn add_keyword(&mut self, keyword: &str) -> Result<()> {
        let is_complete = matches!(self.sign_style, SignStyle::Trailing | SignStyle::Brackets);
        let has_sign = self.sign_style != SignStyle::Plain;
        match keyword {
            "0" | "9" if !is_complete => self.add_digit(keyword == "0"),
            "." | "D" if !self.has_point() => self.items.push(Item::Point),
            "," | "G" if !self.has_point() => self.items.push(Item::Separator),
            "L" => self.items.push(Item::Currency),
            "FM" => self.is_compact = true,
            "S" if !has_sign && self.integer_width == 0 => self.sign_style = SignStyle::Leading,
            "S" if !has_sign => self.sign_style = SignStyle::Trailing,
            "PR" if !has_sign => self.sign_style = SignStyle::Brackets,
            "MI" if !has_sign => {
                self.sign_style = SignStyle::Positioned;
                self.items.push(Item::Minus);
            }
            _ => return Err(create_pattern_error(&format!("pattern {keyword} in this position"))),
        }
        Ok(())
    }

    fn add_digit(&mut self, is_forced: bool) {
        if self.fraction_width > 0 || self.has_point() {
            self.fraction_width += 1;
            if is_forced {
                self.min_fraction_width = self.fraction_width;
            }
        } else {
            self.integer_width += 1;
            self.min_integer_width += usize::from(is_forced || self.min_integer_width > 0);
        }
        self.items.push(Item::Digit);
    }

    /// Returns the characters for the digit positions, with a space for each leading blank.
    fn align_digits(&self, magnitude: &str) -> String {
        let (integer, mut fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
        if integer.len() > self.integer_width {
            return "#".repeat(self.integer_width + fraction.len());
        }
        if self.is_compact {
            let length = fraction.trim_end_matches('0').len().max(self.min_fraction_width);
            fraction = &fraction[..length.min(fraction.len())];
        }
        let integer = if integer == "0" && !fraction.is_empty() { "" } else { integer };
        let pad = |filler: &str, width: usize, text: &str| {
            filler.repeat(width.saturating_sub(text.len())) + text
        };
        pad(" ", self.integer_width, &pad("0", self.min_integer_width, integer)) + fraction
    }

    fn format_number(&self, number: &str) -> String {
        let is_negative = number.starts_with('-');
        let blank = if self.is_compact { "" } else { " " };
        let choose = |negative, positive| if is_negative { negative } else { positive };
        let (prefix, suffix) = match self.sign_style {
            SignStyle::Plain => (choose("-", blank), ""),
            SignStyle::Leading => (choose("-", "+"), ""),
            SignStyle::Trailing => ("", choose("-", "+")),
            SignStyle::Positioned => ("", ""),
            SignStyle::Brackets => (choose("<", blank), choose(">", blank)),
        };
        let digits = self.align_digits(number.trim_start_matches('-'));
        let (mut digits, mut output) = (digits.chars(), String::new());
        // The end of the last digit or point that has been written.
        let mut number_end = None;
        // PostgreSQL's text ends at the first position for which a float has no digit left.
        let required_width =
            if self.is_compact { self.min_fraction_width } else { self.fraction_width };
        let has_overflow = digits.as_str().starts_with('#');
        let fraction_width = number.split_once('.').map_or(0, |(_, fraction)| fraction.len());
        let is_cut =
            fraction_width < if has_overflow { self.fraction_width } else { required_width };
        for item in &self.items {
            let symbol = match item {
                Item::Digit => digits.next(),
                Item::Point if fraction_width == 0 && !has_overflow => return output,
                Item::Point => Some('.'),
                _ => None,
            };
            match (item, symbol) {
                (Item::Digit, None) if is_cut => {
                    if fraction_width > 0 || has_overflow {
                        output.push_str(suffix);
                    }
                    return output;
                }
                (_, Some(' ')) => output.push_str(blank),
                (_, Some(symbol)) => {
                    output.push_str(if number_end.is_none() { prefix } else { "" });
                    output.push(symbol);
                    number_end = Some(output.len());
                }
                (Item::Literal(character), _) => output.push(*character),
                (Item::Separator, _) => output.push_str(number_end.map_or(blank, |_| ",")),
                (Item::Minus, _) => output.push_str(choose("-", blank)),
                (Item::Currency, _) => output.push(' '),
                _ => {}
            }
        }
        output.insert_str(number_end.unwrap_or_default(), suffix);
        output
    }
}

fn create_pattern_error(feature: &str) -> DataFusionError {
    wrap_error(
        ErrorKind::Unsupported,
        format!("{feature} is not supported in the pattern of a number"),
    )
}
