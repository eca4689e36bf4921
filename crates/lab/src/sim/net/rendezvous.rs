//! A model of the public DHT. A lookup takes 1 to 5 s, a tenth of them fail, and so do all of a machine that is cut off.

use std::time::Duration;

use swarmstep_node::tuning::RECORDS_AT_ONCE;
use swarmstep_protocol::Event;
use swarmstep_protocol::rendezvous::{Announcement, RECORDS, Record};
use swarmstep_tensor::Hash;

use super::Network;
use super::host::Due;

/// A lookup of one record, which is under way.
pub struct Lookup {
    record: usize,
    fails: bool,
    /// What it will write. That follows from what was there when it began, so it undoes any write in between.
    writes: Option<Record>,
}

impl Network {
    pub fn ask_rendezvous(&mut self, now: Duration, machine: usize) {
        let mut lanes = [now; RECORDS_AT_ONCE];
        for record in 0..RECORDS {
            let lane = lanes.iter_mut().min().expect("there are lanes");
            *lane = self.begin_lookup(*lane, machine, record, None);
        }
    }

    pub fn announce_at_rendezvous(&mut self, now: Duration, machine: usize, announcement: &Announcement) {
        let record = Hash::of_value("record", &self.hosts[machine].place).prefix() as usize % RECORDS;
        let mut written = self.records[record].clone();
        written.add(announcement, Some(self.hosts[machine].address));
        self.begin_lookup(now, machine, record, Some(written));
    }

    /// Gives the time at which it ends.
    fn begin_lookup(&mut self, at: Duration, machine: usize, record: usize, writes: Option<Record>) -> Duration {
        let id = self.sockets(machine).id;
        let draw = |what| Hash::of_value(what, &(id, at, record, writes.is_some())).prefix();
        let end = at + Duration::from_millis(1000 + draw("lookup's time") % 4000);
        let fails = draw("lookup's fate") % 10 == 0 || !self.reaches_dht(machine);
        self.hosts[machine].agenda.add(end, Due::Rendezvous(id, Box::new(Lookup { record, fails, writes })));
        end
    }

    pub(super) fn end_lookup(&mut self, machine: usize, Lookup { record, fails, writes }: Lookup) {
        let event = match (writes, fails || !self.reaches_dht(machine)) {
            (None, false) => Event::Listed(self.records[record].addresses()),
            (None, true) => Event::Listed(Vec::new()),
            (Some(written), false) => return self.records[record] = written,
            (Some(_), true) => Event::Unannounced,
        };
        self.hosts[machine].events.push_back(event);
    }

    fn reaches_dht(&self, machine: usize) -> bool {
        !self.wire.paths.frozen[machine] && self.wire.paths.partitions.places(machine).next().is_none()
    }
}
