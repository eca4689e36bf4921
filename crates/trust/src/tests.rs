//! What each signature is good for, and what it is not.
