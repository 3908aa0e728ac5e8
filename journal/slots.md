# Slots
