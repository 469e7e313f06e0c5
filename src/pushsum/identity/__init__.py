"""The certificate authority, device credentials and revocation."""
