"""Records what clients, peers and operators see while a deployment fails, and checks that against the promises."""
