//! Asks the organiser whether the run is to use the public DHT, if its file does not say.

use std::io::{self, BufRead, Write};

use swarmstep_node::trust::Place;
use swarmstep_protocol::Scope;

const ADVICE: &str = "\
Recommended: let this run's peers find each other through BitTorrent's public DHT. Without that, an invitation stops
working once the peers that it names are gone. With it, strangers on the DHT can see volunteers' IP addresses and
ports, and when they are online, but no names, model or data. Some employers forbid BitTorrent traffic.
This cannot be changed later. `rendezvous = true` or `false` in the run's file answers for you.";

/// Only a person at a terminal can say yes.
pub fn is_wanted(peers: &[Place]) -> bool {
    ask(peers, super::person(), io::stderr()).unwrap_or(false)
}

fn ask(peers: &[Place], person: Option<impl BufRead>, mut out: impl Write) -> io::Result<bool> {
    if !peers.iter().any(is_public) {
        return Ok(false);
    }
    writeln!(out, "{ADVICE}")?;
    let mut answer = String::new();
    if let Some(mut person) = person {
        write!(out, "Use the public DHT? [y/N] ")?;
        person.read_line(&mut answer)?;
    }
    let is_wanted = matches!(answer.trim().to_lowercase().as_str(), "y" | "yes");
    writeln!(out, "It is {} for this run.\n", if is_wanted { "on" } else { "off" })?;
    Ok(is_wanted)
}

/// A name is judged by its form, since the organiser's machine may be offline.
fn is_public(place: &Place) -> bool {
    if let Some(address) = place.address() {
        return Scope::of(address.ip()) == Scope::World;
    }
    let host = place.as_str().split(':').next().unwrap_or_default().trim_end_matches('.').to_lowercase();
    host.rsplit_once('.').is_some_and(|(_, top)| !["localhost", "local", "lan", "internal", "arpa"].contains(&top))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answered(place: &str, answer: Option<&str>) -> (bool, String) {
        let mut said = Vec::new();
        let is_wanted = ask(&[place.parse().unwrap()], answer.map(str::as_bytes), &mut said).unwrap();
        (is_wanted, String::from_utf8(said).unwrap())
    }

    #[test]
    fn only_a_yes_turns_it_on_and_the_organiser_first_hears_what_strangers_see() {
        let answers =
            [(Some("y\n"), true), (Some("Yes\n"), true), (Some("\n"), false), (Some(""), false), (None, false)];
        for (answer, expected) in answers {
            for place in ["192.0.2.1:4001", "peer.example.org:4001"] {
                let (is_wanted, said) = answered(place, answer);
                assert!(is_wanted == expected && said.contains("strangers"), "{place}, {answer:?}: {said}");
            }
        }
    }

    #[test]
    fn a_run_in_one_house_is_not_asked() {
        for place in ["127.0.0.1:1", "192.168.1.2:1", "[::1]:1", "localhost:1", "attic:1", "attic.local:1"] {
            assert_eq!(answered(place, Some("y\n")), (false, String::new()));
        }
    }
}
