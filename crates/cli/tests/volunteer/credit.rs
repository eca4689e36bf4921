//! `swarmstep credit`: its file, and its page in a browser.

use serde_json::{Value, json};
use swarmstep_node::Config;

use crate::browser::Browser;
use crate::dashboard::HOSTILE_NAME;
use crate::program::{eventually, swarmstep};
use crate::swarm::Swarm;

const READ_PAGE: &str = r#"
    const all = (selector) => [...document.querySelectorAll(selector)];
    const rows = all("tbody tr").map((row) => [...row.cells].map((cell) => cell.innerText));
    return { heading: all("h1")[0].innerText, rows, injected: all("img, b, script").length };
"#;

#[test]
fn each_volunteers_machines_are_credited_together_under_a_name_that_stays_text() {
    let mut swarm = Swarm::found(HOSTILE_NAME);
    let machines =
        ["desk", "laptop"].map(|it| swarm.train(Config { folder: swarm.folder(it), ..swarm.config("+1+1") }));
    let (folder, [csv, html]) = (swarm.folder("ada"), ["credit.csv", "credit.html"].map(|name| swarm.folder(name)));
    let run = |words: &[&str]| swarmstep(&folder, words).arg(&folder).output().unwrap();
    let audit = || serde_json::from_slice::<Value>(&run(&["audit", "--json"]).stdout).unwrap();
    let keys = [&machines[0], &machines[1], &swarm.ada()].map(|peer| peer.status().peer);
    eventually("the audit of a running peer to name them", || {
        let audit = audit();
        keys.iter().all(|key| audit["totals"][key].is_u64() && audit["names"][key].is_string()).then_some(())
    });
    swarm.stop();

    let [desk, laptop, ada] = keys.map(|key| audit()["totals"][key].as_u64().unwrap());
    let credit = || run(&["credit", "--csv", csv.to_str().unwrap(), "--html", html.to_str().unwrap()]).status.code();
    assert_eq!([credit(), credit()], [Some(0); 2]);
    let page = Browser::open(&format!("file://{}", html.display()), READ_PAGE).page_when("the page", |_| true);
    assert_eq!((&page["heading"], &page["injected"]), (&json!(format!("Who trained {HOSTILE_NAME}")), &json!(0)));
    let (file, rows) = (std::fs::read_to_string(&csv).unwrap(), page["rows"].as_array().unwrap());
    assert_eq!((file.lines().count(), rows.len()), (3, 2));
    for (name, cell, samples, machines) in [("+1+1", "'+1+1", desk + laptop, "2"), ("ada", "ada", ada, "1")] {
        assert!(file.contains(&format!("\n\"{cell}\",{samples},")), "{file}");
        let row = rows.iter().find(|row| row[1] == name).unwrap();
        assert_eq!((row[2].as_str().unwrap().replace(',', ""), &row[4]), (samples.to_string(), &json!(machines)));
    }

    std::fs::write(&csv, "name,email\n").unwrap();
    assert_eq!((credit(), std::fs::read_to_string(&csv).unwrap().as_str()), (Some(2), "name,email\n"));
}
