//! Volunteers' names as people type them, and the one way in which the commands compare them.

use std::collections::{BTreeMap, HashMap};
use std::str::FromStr;

use swarmstep_node::trust::Name;
use unicode_normalization::UnicodeNormalization;

/// So many names of a longer list are told.
const SHOWN_NAMES: usize = 5;

/// A name as a keyboard gives it. A comma would make it two in a list of voters.
pub fn as_typed(text: &str) -> String {
    let text = text.replace(',', " ").replace('\u{2019}', "'");
    Vec::from_iter(text.split_whitespace()).join(" ").nfc().collect()
}

/// A name on the command line, which may have been pasted from a list.
pub fn pasted(text: &str) -> Result<Name, <Name as FromStr>::Err> {
    text.parse().or_else(|_| as_typed(text).parse())
}

/// What all the spellings of one name have in common. They differ in capitals, blanks, and Unicode's forms of one letter.
pub fn identity(text: &str) -> String {
    // By way of capitals, "ß" is "ss". A Turkish "İ" would leave its dot behind as a mark.
    as_typed(&text.nfkc().collect::<String>().to_lowercase().to_uppercase().to_lowercase().replace("i\u{307}", "i"))
}

/// The first few, for a message.
pub fn some_of<'a>(names: impl IntoIterator<Item = &'a Name>) -> String {
    let mut names = names.into_iter();
    let mut shown = Vec::from_iter(names.by_ref().take(SHOWN_NAMES).map(|name| format!("\"{name}\"")));
    shown.extend(Some(names.count()).filter(|&more| more > 0).map(|more| format!("and {more} more")));
    shown.join(", ")
}

#[derive(Debug, thiserror::Error)]
#[error("\"{0}\" could be any of {1}, who have invitations of their own: spell it exactly as one of them")]
pub struct Ambiguous(Name, String);

/// The names in the organiser's folder. One from an earlier release may have several spellings of a name, as different people.
pub struct Spellings(HashMap<String, Vec<Name>>);

impl Spellings {
    pub fn of<T>(volunteers: &BTreeMap<Name, T>) -> Self {
        let mut spellings = HashMap::<_, Vec<_>>::new();
        volunteers.keys().for_each(|name| spellings.entry(identity(name.as_str())).or_default().push(name.clone()));
        Self(spellings)
    }

    /// All that it has of a name.
    pub fn alike(&self, name: &Name) -> &[Name] {
        self.0.get(&identity(name.as_str())).map_or(&[], Vec::as_slice)
    }

    /// A name as the folder has it, or else as it is.
    pub fn resolve(&self, name: &Name) -> Result<Name, Ambiguous> {
        match self.alike(name) {
            [only] => Ok(only.clone()),
            all if all.is_empty() || all.contains(name) => Ok(name.clone()),
            all => Err(Ambiguous(name.clone(), some_of(all))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_the_same_in_other_capitals_blanks_and_forms_but_not_with_other_letters() {
        for (one, other) in [
            ("Jürgen Strauß", "JU\u{308}RGEN  STRAUSS"),
            ("İpek Işık", "ipek IŞIK"),
            ("Οδυσσέας", "ΟΔΥΣΣΈΑΣ"),
            ("Ｋｅｎ O\u{2019}Brien", "ken o'brien"),
        ] {
            assert_eq!(identity(one), identity(other));
        }
        assert_ne!(identity("René"), identity("Rene"));

        let name = |text: &str| text.parse::<Name>().unwrap();
        let spellings = Spellings::of(&["alex", "Alex"].map(|it| (name(it), ())).into());
        assert!(spellings.resolve(&name("Alex")).unwrap() == name("Alex") && spellings.resolve(&name("ALEX")).is_err());
    }
}
