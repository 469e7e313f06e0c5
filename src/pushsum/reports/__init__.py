"""HTML reports with plots. They need jinja2 and matplotlib, so a running peer never imports them."""
