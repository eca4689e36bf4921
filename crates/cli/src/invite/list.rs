//! The organiser's spreadsheet of volunteers, and the same again with their invitations.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use clap::Args;
use encoding_rs::{Encoding, UTF_8};
use swarmstep_node::trust::{Invitation, Name};
use swarmstep_organiser::office::OWN_NAME;

use crate::names::{as_typed, identity};
use crate::sheet::{self, Sheet, SheetError};

const MAX_FILE_BYTES: usize = 64 << 20;
const SHOWN_FLAWS: usize = 50;
const INVITATION_COLUMN: &str = "invitation";

/// How to read the file.
#[derive(Args)]
pub struct Form {
    /// The title of the column with the names. Give it twice to join first and last names
    #[arg(long = "column", value_name = "TITLE", default_value = "name", conflicts_with = "name")]
    columns: Vec<String>,
    /// The file's encoding, such as windows-1250 [default: it is detected]
    #[arg(long, value_parser = encoding, conflicts_with = "name")]
    encoding: Option<&'static Encoding>,
}

fn encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label(label.as_bytes()).ok_or("give one such as utf-8, windows-1252, macintosh or shift_jis")
}

#[derive(Debug, thiserror::Error)]
#[error("nobody was invited from {0}: {1}")]
pub struct ListError(PathBuf, Flaw);

#[derive(Debug, thiserror::Error)]
enum Flaw {
    #[error(transparent)]
    Unreadable(#[from] io::Error),
    #[error("it is too large to be a list of volunteers")]
    TooLarge,
    #[error(transparent)]
    Sheet(#[from] SheetError),
    #[error("it has no row below its header")]
    Empty,
    #[error("correct {} of its rows\n{}", .0.len(), .0[..SHOWN_FLAWS.min(.0.len())].join("\n"))]
    Rows(Vec<String>),
}

/// A sheet in which each row has a name of its own.
pub struct List {
    sheet: Sheet,
    pub names: Vec<Name>,
}

impl List {
    pub fn read(path: &Path, form: &Form) -> Result<Self, ListError> {
        let read = || {
            let mut bytes = Vec::new();
            if File::open(path)?.take(MAX_FILE_BYTES as u64).read_to_end(&mut bytes)? == MAX_FILE_BYTES {
                return Err(Flaw::TooLarge);
            }
            Self::parse(&bytes, form)
        };
        read().map_err(|flaw| ListError(path.into(), flaw))
    }

    fn parse(bytes: &[u8], form: &Form) -> Result<Self, Flaw> {
        let (text, used) = sheet::decode(bytes, form.encoding);
        let sheet = Sheet::parse(&text, &form.columns[0])?;
        let columns = form.columns.iter().map(|title| sheet.column(title)).collect::<Result<Vec<_>, _>>()?;
        let name = |cells: &[String]| as_typed(&Vec::from_iter(columns.iter().map(|&at| &*cells[at])).join(" "));
        let texts: Vec<_> = sheet.rows.iter().map(|(line, cells)| (*line, name(cells))).collect();
        let is_guess = form.encoding.is_none() && used.output_encoding() != UTF_8;
        if let Some((line, text)) = texts.iter().find(|(_, text)| is_guess && !text.is_ascii()) {
            let used = used.name();
            eprintln!(
                "The file is read as {used}, which makes line {line} {text:?}. If that is wrong, give --encoding."
            );
        }
        let (mut names, mut flaws, mut lines) = (Vec::new(), Vec::new(), HashMap::new());
        for (line, text) in texts {
            let first = *lines.entry(identity(&text)).or_insert(line);
            let flaw = match text.parse::<Name>() {
                Err(error) => error.to_string(),
                Ok(_) if identity(&text) == OWN_NAME => "that is your own peers' name".into(),
                Ok(_) if first < line => format!("line {first} has it too, and each person needs a name of their own"),
                Ok(name) => {
                    names.push(name);
                    continue;
                }
            };
            flaws.push(format!("  line {line}, {:?}: {flaw}", format!("{text:.80}")));
        }
        match (flaws.is_empty(), names.is_empty()) {
            (false, _) => Err(Flaw::Rows(flaws)),
            (_, true) => Err(Flaw::Empty),
            _ => Ok(Self { sheet, names }),
        }
    }

    /// The rows of those who have an invitation here, with a column for it.
    pub fn with_invitations(self, invitations: &[Invitation]) -> Vec<u8> {
        let column = self.sheet.column(INVITATION_COLUMN).unwrap_or(self.sheet.header.len());
        let fill = |mut cells: Vec<String>, text: String| {
            cells.resize(cells.len().max(column + 1), String::new());
            cells[column] = text;
            cells
        };
        let by_name: HashMap<_, _> = invitations.iter().map(|it| (it.volunteer().name, it)).collect();
        let rows = self.names.iter().zip(self.sheet.rows);
        let rows = rows.filter_map(|(name, (_, cells))| Some(fill(cells, by_name.get(name)?.to_string())));
        sheet::encode(self.sheet.delimiter, [fill(self.sheet.header, INVITATION_COLUMN.into())].into_iter().chain(rows))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(
        bytes: impl AsRef<[u8]>,
        columns: &[&str],
        encoding: Option<&'static Encoding>,
    ) -> Result<Vec<String>, String> {
        let form = Form { columns: columns.iter().map(ToString::to_string).collect(), encoding };
        let list = List::parse(bytes.as_ref(), &form).map_err(|flaw| flaw.to_string())?;
        Ok(list.names.iter().map(Name::to_string).collect())
    }

    #[test]
    fn a_list_has_the_same_names_however_it_was_saved() {
        let plain = "email,name\na@b,José Müller\nc@d,\"O'Brien, Pat\"\n";
        let files = [
            plain.into(),
            format!("\u{feff}{}", plain.replace('\n', "\r\n")).into(),
            plain.replace('\n', "\r").into(),
            format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
            b"sep=;\r\nVolunteers;\r\n;\r\nE-Mail;Name\r\na;Jos\xe9 M\xfcller\r\nb;O\x92Brien, Pat\r\n;\r\n".to_vec(),
            " NAME \tnote\nJose\u{301}\u{a0} Müller \t\"two\nlines\"\n\n NAME \tnote\nO'Brien, Pat".into(),
        ];
        for file in files {
            assert_eq!(names(&file, &["name"], None).unwrap(), ["José Müller", "O'Brien Pat"], "{file:?}");
        }
        assert_eq!(names("Last,First\nशर्मा,प्रिया\n", &["first", "last"], None).unwrap(), ["प्रिया शर्मा"]);
        assert_eq!(names(b"name\nJos\x8e\n", &["name"], Some(encoding_rs::MACINTOSH)).unwrap(), ["José"]);
    }

    #[test]
    fn a_list_that_could_be_misread_is_refused_with_its_lines() {
        for (file, words) in [
            ("ada\nben\n", "no header names a column \"name\""),
            ("Sign-ups\nTime,Your name\n9,ada\n", "Its columns seem to be \"Time\", \"Your name\""),
            ("name\n\n", "no row below"),
            ("name,note\nada,\"hello\nben,\n", "line 2 opens a quote"),
            ("name,email\nLovelace, Ada,a@b\n", "line 2 has more cells"),
            ("name\r\nAda\r\n\r\nada\r\n", "line 4, \"ada\": line 2 has it too"),
            ("name,email\n,a@b\n", "line 2, \"\""),
            ("name\nada\norganiser\n", "line 3, \"organiser\": that is your own"),
            ("name\n\u{1b}[2J\n=1+1\n", "correct 2 of its rows\n  line 2, \"\\u{1b}[2J\""),
        ] {
            let said = names(file, &["name"], None).unwrap_err();
            assert!(said.contains(words), "{file:?}: {said}");
        }
    }
}
