//! `to_number`.

use std::str::Chars;

use arrow::array::{ArrayRef, Decimal128Array};
use datafusion::common::Result;

use super::numbers::{Item, Pattern, SignStyle};
use crate::numeric::{fit_decimal, rescale};
use crate::text::create_input_error;
use crate::{Arguments, create_range_error};

/// Returns the scale of the numbers that `pattern` reads.
pub fn count_fraction_digits(pattern: &str) -> Result<i8> {
    let width = Pattern::compile(pattern)?.fraction_width;
    Ok(fit_decimal(0, width as i32).ok_or_else(|| create_range_error("numeric"))?.2)
}

pub(super) fn parse_numbers(arguments: &Arguments) -> Result<ArrayRef> {
    let pattern = Pattern::compile(arguments.get_literal(1))?;
    let parse = |text| NumberReader::new(&pattern, text).read_number();
    let texts = arguments.get_texts(0)?;
    let numbers = texts.iter().map(|text| text.map(parse).transpose());
    arguments.finish(numbers.collect::<Result<Decimal128Array>>()?)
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

    /// Returns the digits of the number at the pattern's scale.
    fn read_number(mut self) -> Result<i128> {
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
        let missing_count = self.pattern.fraction_width - self.count_fraction_digits();
        let digits = self.digits.parse().ok().and_then(|it| rescale(it, missing_count as i32));
        let width = self.pattern.integer_width + self.pattern.fraction_width;
        match digits.and_then(|digits| fit_decimal(digits, 0)) {
            Some((digits, precision, _)) if usize::from(precision) <= width => {
                Ok(if self.is_negative == Some(true) { -digits } else { digits })
            }
            _ => Err(create_range_error("numeric")),
        }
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
