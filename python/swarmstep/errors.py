"""What can go wrong. Each message is one line that says what to do."""


class SwarmstepError(Exception):
    """The base of them all."""


class NoRouteError(SwarmstepError):
    """No peer of the run can be reached."""


class InvitationError(SwarmstepError):
    """The invitation is damaged, forged, or for another run."""


class RevokedError(InvitationError):
    """The organiser has revoked the invitation."""


class ProtocolVersionError(SwarmstepError):
    """The swarm speaks another version of the protocol."""


class ModelMismatchError(SwarmstepError):
    """The model, or a gradient, does not have the run's tensors."""


class DataSetError(SwarmstepError):
    """The data set is too small for distinct rows, is not the run's, or a batch is miscounted."""


class LossError(SwarmstepError):
    """With this loss function the swarm's update would not be one process's."""


WeightError = LossError
"""Its earlier name."""


class JobError(SwarmstepError):
    """A run's job cannot be prepared, or cannot be trained on this machine."""


class JobChangedError(SwarmstepError):
    """The organiser has replaced the job that `swarmstep train` is running, so the peer has left."""

    def __init__(self, job_name: str) -> None:
        super().__init__(job_name)
        self.job_name = job_name

    def __str__(self) -> str:
        return "the organiser has replaced the run's job: `swarmstep train` shows the new one"


class LinkTooSlowError(SwarmstepError):
    """The link cannot carry one update an epoch, so the peer has left."""


class MonthlyCapError(SwarmstepError):
    """This month's data is used up, so the peer has left."""


class FolderError(SwarmstepError):
    """The peer's folder is in use, belongs to another run, or cannot be written."""


class ListenError(SwarmstepError):
    """The address to listen at is taken, or is not this machine's."""


class StoppedError(SwarmstepError):
    """The peer has been closed, has failed, or belongs to the process that this one was forked from."""


class RunEndedError(SwarmstepError):
    """The loop has gone on after the run's last epoch. The model has the last state, and the peer is still open."""

    def __init__(
        self, message: str = "the run has ended, and wants no more batches: stop once `ended` is true"
    ) -> None:
        super().__init__(message)
