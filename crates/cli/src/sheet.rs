//! Tables as spreadsheets save and open them.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use encoding_rs::Encoding;

const DELIMITERS: [u8; 4] = *b"|\t;,";
/// Titles and notes may take so many rows above the header.
const HEADER_WITHIN_ROWS: usize = 20;
const SHOWN_TITLES: usize = 12;
/// A spreadsheet takes a cell that begins with one of these for a formula.
const FORMULA_SIGNS: [char; 4] = ['=', '+', '-', '@'];
/// Without it, Excel does not read a file as UTF-8.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";
/// A row added to the end. The parser reports no quote that is never closed, but such a quote swallows this.
const END: &str = "\0";

/// A header and the rows below it, all of one length.
pub struct Sheet {
    pub delimiter: u8,
    pub header: Vec<String>,
    /// Each with the line of the file on which it begins.
    pub rows: Vec<(u64, Vec<String>)>,
}

#[derive(Debug, thiserror::Error)]
pub enum SheetError {
    #[error(
        "no header names a column \"{0}\": add one above the names, or say what theirs is called with --column. {hint}",
        hint = hint(.1)
    )]
    NoHeader(String, Vec<String>),
    #[error("line {0} opens a quote that is never closed")]
    OpenQuote(u64),
    #[error("line {0} has more cells than the header: put quotes around a cell that has a {1:?} in it")]
    TooWide(u64, char),
    #[error("{0} is there already, and this command did not write it: choose another name")]
    Taken(PathBuf),
    #[error("cannot write {0}: {1}")]
    Unwritable(PathBuf, io::Error),
}

/// Takes the row that is most likely the header.
fn hint(titles: &[String]) -> String {
    if titles.is_empty() {
        return "The file must be saved as CSV".into();
    }
    let shown = titles.iter().take(SHOWN_TITLES).map(|title| format!("{:?}", format!("{title:.80}")));
    format!("Its columns seem to be {}", Vec::from_iter(shown).join(", "))
}

/// A file's text, and the encoding that it was read in.
pub fn decode(bytes: &[u8], encoding: Option<&'static Encoding>) -> (String, &'static Encoding) {
    let guess = || {
        let mut detector = chardetng::EncodingDetector::new();
        detector.feed(bytes, true);
        detector.guess(None, true)
    };
    let (text, used, _) = encoding.unwrap_or_else(guess).decode(bytes);
    (text.into_owned(), used)
}

impl Sheet {
    /// Finds the header, and with it the delimiter, by the title of one column. Empty rows and repeated headers are left out.
    pub fn parse(text: &str, title: &str) -> Result<Self, SheetError> {
        let text = format!("{}\n{END}", text.replace("\r\n", "\n").replace('\r', "\n"));
        let header_by = |delimiter| {
            let mut top = rows(&text, delimiter).take(HEADER_WITHIN_ROWS);
            top.find(|(_, cells)| position(cells, title).is_some()).map(|(line, header)| (delimiter, line, header))
        };
        let widest = DELIMITERS.into_iter().filter_map(header_by).max_by_key(|(_, _, header)| header.len());
        let (delimiter, header_line, header) =
            widest.ok_or_else(|| SheetError::NoHeader(title.into(), likely_header(&text)))?;
        let mut rows: Vec<_> = rows(&text, delimiter).collect();
        if let Some((line, _)) = rows.pop().filter(|(_, cells)| *cells != [END]) {
            return Err(SheetError::OpenQuote(line));
        }
        rows.retain(|(line, cells)| *line > header_line && *cells != header && !cells.iter().all(String::is_empty));
        for (line, cells) in &mut rows {
            if !cells.iter().skip(header.len()).all(String::is_empty) {
                return Err(SheetError::TooWide(*line, delimiter.into()));
            }
            cells.resize(header.len(), String::new());
        }
        Ok(Self { delimiter, header, rows })
    }

    /// Where the column of this title is.
    pub fn column(&self, title: &str) -> Result<usize, SheetError> {
        position(&self.header, title).ok_or_else(|| SheetError::NoHeader(title.into(), self.header.clone()))
    }
}

/// The first of the fullest rows at the top. A workbook has none, since it is no text.
fn likely_header(text: &str) -> Vec<String> {
    let text = text.strip_suffix(END).filter(|text| !text.contains(END)).unwrap_or_default();
    let top = DELIMITERS.into_iter().flat_map(|delimiter| rows(text, delimiter).take(HEADER_WITHIN_ROWS));
    let filled = top.map(|(line, cells)| (line, Vec::from_iter(cells.into_iter().filter(|cell| !cell.is_empty()))));
    filled.min_by_key(|(line, cells)| (Reverse(cells.len()), *line)).unwrap_or_default().1
}

fn position(header: &[String], title: &str) -> Option<usize> {
    header.iter().position(|cell| cell.to_lowercase() == title.trim().to_lowercase())
}

fn rows(text: &str, delimiter: u8) -> impl Iterator<Item = (u64, Vec<String>)> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    builder.from_reader(text.as_bytes()).into_records().map(|record| {
        let record = record.expect("any text is CSV to a flexible reader");
        // The parser's position is before the blank lines that it has skipped.
        let blank = |from: u64| text.as_bytes()[from as usize..].iter().take_while(|&&byte| byte == b'\n').count();
        let line = record.position().map_or(0, |at| at.line() + blank(at.byte()) as u64);
        (line, record.iter().map(|cell| unguarded(cell.trim()).into()).collect())
    })
}

/// A file in which no cell is a formula.
pub fn encode(delimiter: u8, rows: impl IntoIterator<Item = Vec<String>>) -> Vec<u8> {
    let mut builder = csv::WriterBuilder::new();
    // With quotes everywhere, a spreadsheet that expects another delimiter does not cut a formula out of a cell either.
    builder.delimiter(delimiter).quote_style(csv::QuoteStyle::NonNumeric);
    let mut writer = builder.from_writer(Vec::from(BYTE_ORDER_MARK));
    rows.into_iter().for_each(|row| writer.write_record(row.into_iter().map(guarded)).expect("rows have one length"));
    writer.into_inner().expect("memory takes anything")
}

fn guarded(cell: String) -> String {
    if cell.starts_with(FORMULA_SIGNS) { format!("'{cell}") } else { cell }
}

fn unguarded(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|rest| rest.starts_with(FORMULA_SIGNS)).unwrap_or(cell)
}

/// Writes a report. It replaces only a file with the same first line, so never the organiser's own list.
pub fn write_report(path: &Path, bytes: &[u8]) -> Result<(), SheetError> {
    let first_line = |of: &mut dyn Read| BufReader::new(of.take(bytes.len() as u64)).split(b'\n').next()?.ok();
    let earlier = File::open(path).ok().filter(|_| path.is_file()).and_then(|mut file| first_line(&mut file));
    if earlier.is_some() && earlier != first_line(&mut &*bytes) {
        return Err(SheetError::Taken(path.into()));
    }
    fs::write(path, bytes).map_err(|cause| SheetError::Unwritable(path.into(), cause))
}
