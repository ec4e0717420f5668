//! `to_number`.

use std::str::Chars;

use arrow::array::ArrayRef;
use datafusion::common::Result;

use super::numbers::{Item, Pattern, SignStyle};
use crate::text::create_input_error;
use crate::{Arguments, create_range_error};

pub(super) fn parse_numbers(arguments: &Arguments) -> Result<ArrayRef> {
    let pattern = Pattern::compile(arguments.get_literal(1))?;
    arguments.map_texts(|[text]| NumberReader::new(&pattern, text).read_number().map(Some))
}

/// Each item of the pattern consumes one character, which is ignored unless it fits there.
struct NumberReader<'a> {
    pattern: &'a Pattern,
    rest: Chars<'a>,
    digits: String,
    /// The number of digits before the point, once that was read.
    point_index: Option<usize>,
    is_negative: Option<bool>,
}

impl<'a> NumberReader<'a> {
    fn new(pattern: &'a Pattern, text: &'a str) -> Self {
        Self {
            pattern,
            rest: text.chars(),
            digits: String::new(),
            point_index: None,
            is_negative: None,
        }
    }

    /// Returns the number as a literal, with the fractional digits that the text has.
    fn read_number(mut self) -> Result<String> {
        let text = self.rest.as_str();
        for item in &self.pattern.items {
            match item {
                Item::Digit | Item::Point => self.read_position(*item),
                Item::Separator if self.pattern.is_compact => {}
                Item::Separator => _ = self.take_if(|it| it == ','),
                Item::Minus if self.take_if(|it| it == '-').is_some() => {
                    self.is_negative = Some(true)
                }
                Item::Minus | Item::Currency => {
                    _ = self.take_if(|it| !"0123456789.,+-".contains(it))
                }
                Item::Literal(_) => _ = self.rest.next(),
            }
        }
        if self.digits.is_empty() {
            return Err(create_input_error("numeric", text));
        }
        let (integer, fraction) =
            self.digits.split_at(self.point_index.unwrap_or(self.digits.len()));
        if integer.trim_start_matches('0').len() > self.pattern.integer_width {
            return Err(create_range_error("numeric"));
        }
        let sign = if self.is_negative == Some(true) { "-" } else { "" };
        Ok(format!("{sign}0{integer}.{fraction}"))
    }

    fn read_position(&mut self, item: Item) {
        let style = self.pattern.sign_style;
        self.take_if(|it| it == ' ');
        if item == Item::Digit && self.digits.is_empty() {
            self.read_sign(if style == SignStyle::Brackets { "+-<" } else { "+-" });
        }
        let is_full = self.point_index.is_some()
            && self.count_fraction_digits() == self.pattern.fraction_width;
        match self.rest.next() {
            Some(digit @ '0'..='9') if !is_full => self.digits.push(digit),
            Some('.') if self.pattern.has_point() && self.point_index.is_none() => {
                self.point_index = Some(self.digits.len());
            }
            Some(sign @ ('+' | '-'))
                if style == SignStyle::Positioned && !self.digits.is_empty() =>
            {
                self.is_negative.get_or_insert(sign == '-');
            }
            _ => return,
        }
        if matches!(style, SignStyle::Leading | SignStyle::Trailing) && !self.digits.is_empty() {
            self.read_sign("+-");
        }
    }

    fn read_sign(&mut self, signs: &str) {
        if self.is_negative.is_none() {
            self.is_negative = self.take_if(|it| signs.contains(it)).map(|sign| sign != '+');
        }
    }

    fn take_if(&mut self, is_accepted: impl Fn(char) -> bool) -> Option<char> {
        self.rest.as_str().starts_with(is_accepted).then(|| self.rest.next())?
    }

    fn count_fraction_digits(&self) -> usize {
        self.point_index.map_or(0, |index| self.digits.len() - index)
    }
}
