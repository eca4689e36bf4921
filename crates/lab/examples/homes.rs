//! Builds the homes of a scenario's peers, for other programs to run in, and keeps them until its input ends.
//!
//! `homes SCENARIO PORT` prints one line of JSON: for each peer, who it is, its public address, and the words that run a
//! command on its machine. `PORT` is forwarded to those that can be dialled. It needs Linux, and root.

#[cfg(target_os = "linux")]
fn main() -> Result<(), Box<dyn std::error::Error>> {
    use swarmstep_lab::netns::{Internet, Nat};
    use swarmstep_lab::scenario::Scenario;

    let [_, path, port] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: homes SCENARIO PORT".into());
    };
    let scenario = Scenario::parse(&std::fs::read_to_string(path)?, &[])?;
    let (mut internet, mut homes, mut listing) = (Internet::new()?, Vec::new(), Vec::new());
    for peer in scenario.enrol() {
        let mut router = internet.home(Nat::PortPreserving, peer.link)?;
        let host = router.host()?;
        if peer.reachable {
            router.forward(port.parse()?, &host)?;
        }
        let command = host.command("env");
        let words = std::iter::once(command.get_program()).chain(command.get_args());
        let enter: Vec<_> = words.map(|word| word.to_string_lossy()).collect();
        listing.push(serde_json::json!({ "peer": peer, "public_ip": router.outside.ip, "enter": enter }));
        homes.push((router, host));
    }
    println!("{}", serde_json::Value::from(listing));
    std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    println!("{}", serde_json::json!({ "overruns": internet.overruns()? }));
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn main() {
    eprintln!("network namespaces need Linux");
}
